# 6.62: after a recovery, a repeated removal was sealed again as a correction

**Found by** independent testing of recoveries, by a model. 0.7.0 has it too.

**Showed as** exit 7 for a removal that was in force, and a plan to correct its cut-off from height 3 to height 3, "head 0000000000000000".

**Cause.** A cut-off from before a recovery is drafted without its hash, and was compared with one that had it.

**Fix.** Such cut-offs are compared by height, and the plan prints no empty hash.

**Tests.** `TestARemovalFromBeforeARecoveryIsNotCorrectedByItsRepeat`, `recovery/repeated-removal-is-sealed-again-after-a-recovery`.
