# A voided recovery stopped sealing, and nothing said so

**Found by** independent testing of restores, by a model.

**Showed as** seven ready servers that sealed nothing. They had crossed a gap, and then got later blocks with a change of policy, which voided the recovery's approvals.

**Cause.** A ledger that has crossed judges no block but a recovery, and nobody held one for the new epoch.

**Fix.** The signers that approved it approve the new one unasked, once they vote. It loses no more blocks than the one that their operators approved. Until it is sealed such a server raises the gap alarm,
which matters if the later epoch removed an approver.

Setting the store aside and fetching the log would keep tokens alive. But a server cannot know beforehand that anyone has the gap's blocks, and would give up its own.

**Tests.** `TestARecoveryThatALaterEpochVoidsIsApprovedAgain`. Script: `recovery/voided-recovery-stalls-log-unnoticed`.
