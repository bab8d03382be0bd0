# `leave` succeeded for a reinstated machine that stayed in

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** `leave` exited with 0, the log kept the machine, and a copy of its disk came back.

**Cause.** The agent signed for the revoked admission, and took "no such machine" as success.

**Fix.** After that refusal it asks a replica whether it was reinstated, and if so ends that admission. A `leave` on a machine that is still revoked leaves no trace in the log, so approvers can still reinstate it afterwards.

**Test.** `TestLeaveEndsAReinstatementThatTheMachineHasNotHeardOf` and `suspensions/leave-succeeds-for-a-reinstated-machine-that-stays`.
