# K3: a rollback of all servers reopened a discarded revocation

**Found by.** The simulation, and then on real processes.

**Showed as.** A signer discarded its approval of a revocation, and all servers went back to an earlier image. After the fork had healed, one more approval revoked the machine.

**Cause.** No head shows a discard, and the approval of a revocation names no epoch, so the new epoch did not end it.

**Fix.** When a lost branch turns up or is superseded, each signer discards its approvals of open revocations from before its latest start or pause. It spares revocations that have all their approvals, or whose machines are all blocked.

**Wrong guesses.** None.

**Cost.** Such a revocation must be approved or proposed again, also if nobody had discarded it. [An approval that only a file has](../forks-that-cannot-be-told.md) still counts, as does one whose signer stays off.

**Tests.** `TestAnApprovalOfARevocationStaysDiscardedWhenItsBranchIsSuperseded`, `TestAnApprovalFromAfterTheRestoreOutlastsTheSupersession` and `forks/lost-discard-reopens-a-revocation`.
