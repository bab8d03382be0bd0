# core-1: a returning signer revoked a released machine

**Found by.** The report core-1.

**Showed as.** A signer that was cut off during a release and a refill signed its revocation anew when it returned.

**Cause.** A command that had timed out stayed with the signer. It denied again whenever its denial had ended, which is right only after a spent budget.

**Fix.** A release of the signer, sealed or not, ends that renewal for every command that is waiting.

**Wrong guesses.** None.

**Cost.** A signer that is behind a release and a refill cannot tell whether a new `revoke` came before or after them. It does not renew that one either: it proposes the revocation, so that approvers decide (recheck-4). If one approval is enough, it proposes nothing, and the command must be repeated.

**Test.** `TestAReturningSignerDoesNotRenewADenialThatWasReleased`, `core/returning-signer-revokes-released-machine`.
