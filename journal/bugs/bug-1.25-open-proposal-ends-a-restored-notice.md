# 1.25: a proposal from before the upgrade ended a restored notice (partly open)

**Found by** independent testing of upgrades, by a model. The fix for 5.13 had caused it.

**Showed as** a revoked machine that talked again. Backups of 0.5.0 held an unsealed notice and an open change of policy, and that was approved after the restore.

**Cause.** A restored signer does not revoke for a notice unasked, since it may have missed a pardon. Only a new proposal revokes such machines first.

**Fix.** No approval of a signer that enforces a notice counts towards ending it. It refuses such a change, and discards one that it had approved before. Proposing it again there revokes the machine first, in view of the approvers.
Refusing alone was not enough: a signer without the notice could complete the holder's old approval.

**Cost.** Such a proposal has to be made again. A signer that has missed a pardon approves no change but a recovery or a stolen signer's removal, until the pardon reaches it or others have sealed one.

**Left.** Signers that hold no notice can still end it by themselves, and so does a stolen signer's removal. Both raise the `lapsed` alarm.

**Tests.** `TestASignerApprovesNoChangeThatEndsANoticeWhichItEnforces`, `TestASignerTakesBackAnEarlierApprovalThatWouldEndItsNotice`; `upgrades/restored-notice-ends-with-an-open-proposal`.
