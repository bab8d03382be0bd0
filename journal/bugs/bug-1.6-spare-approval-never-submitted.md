# 1.6 A revocation with all its approvals was never submitted

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** One of five approvers retired. The proposal showed none missing and was never sealed, while commands said that machines enforced it.

**Cause.** A signer sent a proposal out once, with the approvals that it had then. That it had done so was a flag that nothing reset.

**Fix.** Each new epoch sends it again with the approvals that count, and whether it is enforced is read from the denials. The guard also makes the retirement wait. Cost: one more refused update in the log, at worst.

**Tests.** `TestARevocationIsSubmittedAgainWithTheApprovalsThatStillCount`. From outside: `approvals/spare-approval-is-never-submitted`.
