# 1.8 Ending a wait let in a machine that a notice of 0.5.0 blocked

**Found by** independent testing of restores, by a model.

**How it showed.** After the upgrade, `recover` ended the signers' wait. That began an epoch, which ended the notice and revoked nobody.

**Cause.** The draft of a recovery left out the step that revokes first.

**Fix.** Ending a wait now revokes first, like any change. A recovery of lost blocks cannot carry revocations, so notices outlast it. Cost: a node that missed a pardon blocks its machine across a recovery too.

**Tests.** `TestEndingAWaitFirstRevokesWhatAStoredNoticeBlocks`, `TestACarriedNoticeOutlastsARecovery`. From outside: `recovery/ending-a-wait-frees-blocked-machine`.
