# A void removal revoked a machine that had been released

**Found by:** tally-4, on real processes.

**How it showed:** A retirement that would revoke a machine was replaced by one with `--release`, which was sealed. A signer that was cut off then approved the first. When it returned, the machine was revoked for good.

**Cause:** A change's revocations are signed as plain approvals, which name no epoch. The last approver sent them out without knowing whether the change could still be sealed.

**Tried and undone:** A signer sent out nothing of a retirement that revokes machines until a quorum had confirmed its head. Any other change then overtook the retirement after an outage, which was [worse](bug-repeal-2-approved-retirement-is-dropped.md).

**Still open:** A removal goes out at once, with its revocations. Two runs look the same to its last approver, who reaches no replica. In one all replicas are down, and the removal must be in force now. In the other only the approver is cut off, and a rival with `--release` is sealed. Closing this needs revocations that name their change, which nodes of 0.9.0 would refuse.

**Wrong guess:** Sending the removal at once and holding back only its revocations. A node that has a removal takes no denial from that key. In the simulator, signers that got the removal without the revocations did not block the denied machine.

**Tests:** `TestAVoidRetirementThatALaggingSignerApprovesRevokesNothing`, `TestAVoidRemovalOfAThiefThatALaggingSignerApprovesRevokesNothing` and `tally/voided-removal-still-revokes` are expected failures.
