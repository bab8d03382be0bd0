# One signer replayed the end of a wait that a cold signer had approved

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** restored signers that all obeyed an old proposal, imported on one of them. A revocation was lost, and the log forked.

**Cause.** An order needed the word of only as many signers as had approved it with a vote, and a cold approver has none. The sender also chooses which approvals the order carries.

**Fix.** It always takes the word of more signers than may lie. Counting only the approvers towards the lower bar would still have let a stolen approver replay it.

**Cost.** For each cold approver, `recover` may have to be run on one more signer. Its status says so, and it needs no new approvals.

**Tests.** `TestAColdApproverLetsNoOneSignerEndAWait`. Script: `trust/one-signer-replays-an-end-of-wait`.
