# `audit --at TIME` answered for the time of a superseded branch

**Found by:** firstday-10.

**Showed as:** It said that a machine passed the gate 5 s after its confirmed revocation.

**Cause:** Restored signers stamp their old head again, so the stamps from before and after the restore seemed to cover the time between.

**Fix:** The block that supersedes a branch names its runs, which show where it left the log. `audit` refuses the times from there up to that block. A branch that no machine has brought back leaves no trace in the file.

**Wrong guesses:** None.

**Cost:** The times of the two heights up to a fork are refused too. If the branch shares no run with the log, so are those up to each earlier restart of the signers.

**Test:** `TestAuditRefusesATimeAtWhichALostBranchMayHaveBeenInForce`.
