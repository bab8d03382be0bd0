# A void removal revoked a machine that had been released

**Found by:** tally-4, on real processes.

**How it showed:** A retirement that would revoke a machine was replaced by one with `--release`, which was sealed. A signer that was cut off then approved the first. When it returned, the machine was revoked for good.

**Cause:** A change's revocations are signed as plain approvals, which name no epoch. The last approver took them as its own denials at once, and sent them on each new link before it had read the other end's head.

**Fix:** The removal still goes out at once. Its revocations wait until a quorum confirms the head, or until any node with no later head has been heard since the approval, at two looks 0.25 s apart. A signer that hears nobody has nobody to tell, so that wait loses nothing.
If another change has come first by then, they go out only if the signer is still being removed, its denials have not been ended, and no approval has been discarded. The revocations of a cut in the budget wait in the same way.

**Wrong guesses:**

- Holding back the whole retirement until a quorum answers. Any other change then overtook it, which was [worse](bug-repeal-2-approved-retirement-is-dropped.md).
- Holding back only the revocations until a quorum answers. A node that has a removal takes no denial from that key, so some nodes did not block the machine for the whole outage.

**Still open:** A signer that is cut off together with another node, which has missed the rival too. Two runs look the same to both. In one all other nodes are down, and the machine must be blocked now. In the other they run, and have sealed a rival with `--release`. Closing this needs revocations that name their change, which nodes of 0.9.0 would refuse. A last approver on 0.9.0 does not wait either.

**Cost:** Those revocations leave one roll call later, or about 0.5 s later without a quorum. The denials that they replace stay in force meanwhile, on the nodes that hold them. If the last approver is lost for good in that time, and no other signer has its approval, the removal is sealed without them. Machines that are still denied then raise `unsealed`.

**Tests:** `TestAVoidRetirementThatALaggingSignerApprovesRevokesNothing`, `TestAVoidRemovalOfAThiefThatALaggingSignerApprovesRevokesNothing` and `tally/voided-removal-still-revokes` failed before. `TestARemovalsRevocationsReachMachinesInAnOutage` and `TestARemovalThatAnotherChangeOvertookStillRevokes` guard against the wrong guesses. `TestAVoidRemovalRevokesNothingIfAMachineIsCutOffWithItsApprover` is an expected failure.
