# 6.54: a label's withdrawal that waited across a recovery failed as busy

**Found by** independent testing of restores and upgrades, by a model.

**Showed as** exit 5, "the signer has too much waiting", from `token withdraw LABEL`, although the withdrawal was sealed. The label's mark was not logged. No token survived, since a recovery ends all.

**Cause.** The withdrawal also waits for a re-vouch of nobody. A recovery dropped that with the admissions.

**Fix.** That update stays, and is numbered again after the recovery.

**Tests.** `TestALabelsWithdrawalThatWaitsAcrossARecoveryGetsItsReceipt`; `recovery/label-withdrawal-fails-across-a-recovery`.
