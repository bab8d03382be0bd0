# rewait-4: `revoke-keys` asked to revoke an accepted machine

**Found by.** Testing of the latest fixes, on real processes.

**Showed as.** After `sign --again` had ended the alarm, a repeat of the stricter removal still exited with 3.

**Cause.** With the doubt deleted, `disputed` fell back on the settled proposal.

**Fix.** [The fallback is gone](bug-rewait-3-discarded-draft-asks-for-a-revocation.md).

**Wrong guesses.** None.

**Cost.** That of rewait-3.

**Tests.** `TestARemovalIsNotDoneWhileAMachineThatAnotherKeptIsIn` and `signers/accepted-machine-is-still-to-be-revoked`.
