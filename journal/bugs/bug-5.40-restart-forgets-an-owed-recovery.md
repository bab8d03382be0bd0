# 5.40: a joint restart forgot an owed recovery

**Found by** independent testing of the fix for 5.32, by a model.

**Showed as** a withdrawn token that admitted a machine. A change had voided the approved recovery, the log had grown past the lost blocks' height, and the signers all restarted.

**Cause.** The debt was only in memory, and passed on by running signers.

**Fix.** A signer stores the recovery that it owes. A disk may be old, so it gives no word for that until it votes, and so ends nobody's wait for machines.
It drops the debt if most signers have kept running and none of them owes one: they would approve no recovery, and it would admit nobody for ever.

**Cost.** One row, which older releases pass over. A restart of all signers no longer ends the wait for `recover`.

**Left.** While a recovery is owed, each block makes its approvers open another proposal for it.

**Tests.** `TestARecoveryIsStillOwedAfterAllSignersRestart`; `recovery/restart-forgets-an-owed-recovery`.
