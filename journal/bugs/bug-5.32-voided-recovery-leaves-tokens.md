# 5.32: a recovery that a locked change voided left every token alive

**Found by** independent testing of restores, by a model. The second copy of each vote had caused it.

**Showed as** a withdrawn token that admitted a machine, after an approved `recover` had ended the signers' wait.

**Cause.** One signer got back its lock on a change of authority. That was sealed first, and ended the recovery's epoch. Only signers that had crossed a gap approved a recovery again, and here there was none to cross.

**Fix.** A signer that goes on by a recovery owes one until one is sealed. Meanwhile it admits nobody, issues no token, keeps the height that it has held, and approves the recovery again if it had before.

Independent testing of this fix, by a model, found that a signer which started meanwhile knew nothing of it. Those that owe a recovery now say so ahead of their answer to a roll call, and more words than the tolerance make the caller owe it too
(`TestASignerThatStartsWhileARecoveryIsOwedOwesItToo`, `recovery/late-signer-admits-after-voided-recovery`).

**Cost.** If those approvers are too few, as with a cold one, joins wait for `recover`. `status` says so.

**Tests.** `TestARecoveryThatALockedChangeVoidsIsStillSealed`. Script: `recovery/voided-recovery-ends-wait-and-keeps-tokens`.
