# tools-10: after a restore, a revocation with too few approvals was called enforced

**Found by.** The report tools-10.

**Showed as.** Lost blocks had raised the approvals to three. Two approvals were said to be spreading, and machines refused them.

**Cause.** The signer counted approvals by its own old head.

**Fix.** It needs enough for both its own head and the furthest, and leaves out approvers that lost blocks removed (`furthest.go`). A denial that left too early is no longer called enforced, and goes out again with the next approval.

**Wrong guesses.** Putting the proposal under the furthest authority fails if that needs fewer approvals, since the signer's own set would refuse the denial.

**Cost.** While blocks are lost, the higher of the two thresholds applies.

**Test.** `TestApprovalsAreCountedByAThresholdThatLostBlocksRaised`, `recovery/approved-revocation-in-a-gap-is-not-enforced`.
