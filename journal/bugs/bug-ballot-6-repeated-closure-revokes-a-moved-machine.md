# A repeated `depot close --yes` revoked machines that were moved in

**Found by** the report `ballot` (a tester's reading of the core), on real processes, and again as chores-1.

**How it showed.** The repeat exited with 0, and revoked a till that had been moved to the depot after its closure.

**Cause.** It went by the height of admission alone.

**Fix.** Lists carry the height of the latest rename or move, and the guard counts it. A credential does not tell the two apart, so a rename after the closure also makes `--yes` refuse.

**Test.** `TestAClosureDoesNotCoverAMachineThatWasMovedInLater` and `tokens/repeated-closure-revokes-a-machine-that-was-moved-in`.
