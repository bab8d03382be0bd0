# tally-2: two returning signers revoked a released machine

**Found by.** The report tally-2.

**Showed as.** A mistaken `revoke` was tried on two signers that were cut off. Both were released and refilled. On their return the machine was revoked for good.

**Cause.** A returning signer turned a released command into a proposal, with its own approval. Two such approvals made a whole proposal, and one completed another signer's open proposal.

**Fix.** The signer approves nothing. It names the machines in a `lapsed` alarm for a day, since the approvers may never have seen its denials.

**Wrong guesses.** Proposing only the commands that came between the release and the refill. The release covers those too, and two of them would still add up.

**Cost.** An operator who still wants the revocation runs `revoke` again, in place of `approve`.

**Test.** `TestAReturningSignerApprovesNoRevocationThatWasReleased`, `revocations/two-returning-signers-revoke-a-released-machine`.
