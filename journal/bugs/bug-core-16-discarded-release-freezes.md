# A discarded release stopped its signer from revoking

**Found by** the report `core`, on real processes.

**Showed as** a signer with a budget of 0, no alarm and no proposal.

**Cause.** The log refused the release, but nodes kept it as a pending denial until its epoch ended.

**Fix.** As for doubts-7. [The design](../discards-and-denials.md).

**Tests.** `TestAReleaseThatALaggingSignerCompletesWithADiscardedApprovalWaitsForAnother`; `discarded-release-freezes-a-signer`.
