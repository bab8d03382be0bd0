# census-5: `approve` called a removal refused that was then sealed

**Found by.** The report census-5, which tried the scenario of repeal-2 on real processes.

**Showed as.** In an outage, a retirement got its last approval, and another change was sealed first. `approve` exited with 3 and said to propose it again. The removal was in force throughout, and was sealed a moment later.

**Cause.** `outcome` called every change void whose epoch had gone to another. But signers renew a removal unasked.

**Fix.** `overtaken` tells the cases apart. While the removal is enforced, the command exits with 5. Once a later epoch has the same cut-off and keeps the same machines, it is done. If the proposal had other edits, it is refused, and the message says that the removal stands. Only answers change: no signer approves or sends anything new.

**Cost.** The command does not wait for the renewal. A renewal that keeps fewer machines, or that has a stricter cut-off, counts as a rival, and the proposal is then still called refused.

**Tests.** `TestARemovalThatOutlastsAnotherChangeIsNotCalledRefused`, `TestTheRestOfAnOvertakenRemovalsChangeIsRefused`, `approvals/renewed-removal-is-called-refused`.
