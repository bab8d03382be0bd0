# core-1: a returning signer revoked a released machine

**Found by.** The report core-1.

**Showed as.** A signer that was cut off during a release and a refill signed its revocation anew when it returned.

**Cause.** A command that had timed out stayed with the signer. It denied again whenever its denial had ended, which is right only after a spent budget.

**Fix.** A release of the signer, sealed or not, ends that renewal for every command that is waiting.

**Wrong guesses.** None.

**Cost.** This also dropped a `revoke` that came after the release, which was [recheck-4](bug-recheck-4-earlier-release-drops-a-revocation.md).

**Test.** `TestAReturningSignerDoesNotRenewADenialThatWasReleased`, `revocations/returning-signer-revokes-released-machine`.
