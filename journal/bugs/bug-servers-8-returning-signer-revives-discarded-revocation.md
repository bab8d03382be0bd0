# servers-8: a returning signer revived discarded approvals

**Found by.** The report servers-8. Reading the fix found a second way, which needs no change of the threshold.

**Showed as.** A signer that was behind mailed its old copy of a revocation. Both approvals were discarded, but two had become enough, and the machines were revoked. Or the signer itself added a mailed approval to a discarded one, and sent the revocation out unasked.

**Cause.** A copy with enough approvals was taken to be out already, and was spared the discards.

**Fix.** A discarded approval counts only if this signer holds the denial or the recovery order that contains it (`counting.go`). Mail completes no proposal while the replica that brings it is ahead, and a signer submits nothing unasked while most replicas are ahead. An operator's `approve` still waits for nothing.

**Wrong guesses.** The mail cannot say under which threshold it was complete: it carries only the genesis.

**Cost.** Two approvals that meet only on a signer that is behind wait for the next exchange of proposals, at most 12 s after it has caught up.

**Test.** `TestAReturningSignerRevivesNoDiscardedApprovalsThatWouldNowBeEnough`, `TestAReturningSignerCompletesNothingUnaskedWithAnApprovalThatWasDiscarded`, `approvals/returning-signer-revives-discarded-revocation`.
