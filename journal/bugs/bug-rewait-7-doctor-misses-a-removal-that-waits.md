# rewait-7: `doctor` said that an approved removal waited for approvals

**Found by.** Testing of the latest fixes, on real processes.

**Showed as.** A stolen signer's removal waited for a quorum. `approve` referred to `doctor`, and neither gave the reason, or said to keep that signer running.

**Cause.** Only the proposal's review had the reason.

**Fix.** The signer's status, `doctor` and `approve` give the reason and that advice. So does the runbook.

**Wrong guesses.** None.

**Cost.** None.

**Tests.** `TestAStolenSignersRemovalIsEnforcedAtOnceAndSealedWhenAQuorumWouldBeLeft` and `monitoring/doctor-misses-a-removal-that-waits`.
