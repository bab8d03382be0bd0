# storm-7: lowering the approvals revoked machines unasked

**Found by.** The report storm-7.

**Showed as.** A revocation had two of three approvals, and was left. `policy set --approvals 2` then revoked its machines, and no plan had said so.

**Cause.** Approvals of a revocation or a release name no epoch, and count against the current policy.

**Fix.** A signer refuses to approve or import a change that would complete such a proposal, and names the proposal. That includes a retirement which lowers the default. A stolen signer's removal cannot wait, and goes ahead. Every such plan names the proposal.

**Wrong guesses.** Leaving the proposal dormant does not hold: its signatures are valid under the new policy, and a copy in the mail does not say under which policy it was complete.

**Cost.** The open proposal must first be approved or discarded. An approval that none of the change's approvers has seen still counts afterwards.

**Test.** `TestLoweringTheApprovalsCompletesNoOpenRevocation`, `approvals/lower-threshold-revokes-unasked`.
