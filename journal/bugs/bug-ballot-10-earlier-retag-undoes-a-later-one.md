# A retag that had timed out undid a later one

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** `tag --remove admin` exited with 0, and an earlier `tag --add admin` on another signer was then sealed.

**Cause.** A request that changed nothing left nothing in the log to overtake the earlier one.

**Fix.** It logs a barrier: see [the design](../barriers-for-amendments.md).

**Test.** `TestNoEarlierAmendmentFollowsABarrier` and `access/earlier-retag-undoes-a-later-one`.
