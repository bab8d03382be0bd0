# A void removal revoked a machine that had been released

**Found by:** tally-4, on real processes.

**How it showed:** A retirement that would revoke a machine was replaced by one with `--release`, which was sealed. A signer that was cut off then approved the first. When it returned, the machine was revoked for good.

**Cause:** A change's revocations are signed as plain approvals, which name no epoch. The last approver took them as its own denials at once, and sent them on each new link before it had read the other end's head.

**Fix:** For retirements only. One that revokes machines goes out, revocations first, once a quorum confirms the head, or once any node with no later head has been heard at two looks in a row.
If another change has come first by then, it still goes out, unless the signer's denials have ended or an approval has been discarded. The revocations of a cut in the budget wait in the same way.

**Wrong guesses:**

- Holding back the retirement until a quorum answers, and dropping it if any change overtook it. That was [worse](bug-repeal-2-approved-retirement-is-dropped.md).
- Holding back only the revocations, also of a thief's removal. That [let a revoked machine in](bug-sounded-1-removal-leaves-without-its-revocations.md).

**Still open:** Each of these is two runs that look the same to the approver. Closing them needs revocations that name their change, which nodes of 0.9.0 would refuse.

- A thief's removal. In one run the approver is only deaf, and the removal must leave now, with its revocations. In the other it is cut off, and a rival with `--release` has been sealed.
- An approver that is cut off together with another node. In one run all other nodes are down, and the machine must be blocked now. In the other they have sealed the rival.

A last approver on 0.9.0 does not wait either.

**Cost:** Such a retirement leaves one roll call later, or about 0.5 s later without a quorum, and not while its approver hears nobody. The denials that it replaces stay in force meanwhile.

**Tests:** `TestAVoidRetirementThatALaggingSignerApprovesRevokesNothing` and `tally/voided-removal-still-revokes` failed before. `TestARemovalsRevocationsReachMachinesInAnOutage` and `TestARemovalThatAnotherChangeOvertookStillRevokes` guard against the wrong guesses.
`TestAVoidRemovalOfAThiefThatALaggingSignerApprovesRevokesNothing` and `TestAVoidRemovalRevokesNothingIfAMachineIsCutOffWithItsApprover` are expected failures.
