# A proposal was called discarded, and then sealed

**Found by:** tally-7, in a record under load.

**How it showed:** `approve` waited for a change that had all its approvals. A discard on that signer came too late, yet `approve` exited with 1 and said that the proposal was discarded. The other signers sealed it.

**Cause:** `CommitDiscard` ended the waiting commands together with the signer's own effort.

**Fix:** If the proposal has all its approvals, the signer stops submitting it, and the commands go on waiting for the outcome.

**Cost:** None.

**Tests:** `TestADiscardThatIsTooLateLeavesAnApproverWaitingForTheSeal`, and `approvals/approve-calls-a-live-proposal-discarded`.
