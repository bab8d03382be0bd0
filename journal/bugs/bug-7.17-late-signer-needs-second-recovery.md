# A signer that was off during a recovery waited for the lost blocks

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** a signer that fetched a recovery to a lower height, and still waited for the height that it had held. A seal needed its vote.

**Cause.** `held-a-log` was compared with the head by height alone.

**Fix.** That file also lists the sealed recoveries that the signer has stored. One that is not in the list came after all that it held, and ends the wait. Epochs cannot show this, since the lost blocks may have had later ones than the recovery.

**Tests.** `TestARecoveryEndsWhatASignerHeldBeforeItAndNothingAfterIt`. Script: `recovery/late-signer-needs-second-recovery`.
