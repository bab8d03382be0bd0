# A higher head of a healed branch undid what approvers had done since

**Found by:** the report `core`, on real processes.

**Showed as:** Machines that were resumed and reinstated after a heal were suspended and revoked again.

**Cause:** Any later head of the branch counted as fresh, with all its restrictions.

**Fix:** Signers skip what a sealed heal of that branch lists. See [The state at the fork](../the-state-at-the-fork.md).

**Cost:** None.

**Test:** `TestAHealCarriesEachActOfTheRivalOnceAndNothingElse`, and `forks/second-heal-repeats-what-approvers-undid`.
