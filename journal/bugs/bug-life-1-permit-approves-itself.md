# A permit that two signers had accepted approved its own proposals

**Found by:** life-1, in the testing of 0.10.0 on real processes.

**Showed as:** The same request at a second signer completed a reinstatement, a resumption or a large revocation with no person.

**Cause:** `Signer.propose` always added the signer's approval, and the drafter returned the open proposal of the same permit.

**Fix:** A permit gives only a proposal's first approval. Its nonce has the signer's number, so that two requests at the same moment make two proposals, whose approvals cannot add up.

**Cost:** Requests that race leave two open proposals. Approvers complete either.

**Test:** `TestAPermitGivesOneApprovalHoweverManySignersItAsks`, and `tokens/permit-approves-its-own-proposals`.
