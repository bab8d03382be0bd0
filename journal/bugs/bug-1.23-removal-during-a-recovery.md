# 1.23: a removal that was approved while a recovery waited was dropped

**Found by** a model's report that `approve` exits with 3 in a gap of the log, and then shown on real processes.

**Showed as** "the block has no room" at the last approval of a stolen signer's removal, while an approved recovery waited for a quorum. No denial left. The recovery then voided the proposal, and the key stayed trusted.

**Cause.** A signer tries a change in a block before it sends anything. After lost blocks, a block has room only for their recovery.

**Fix.** It does not try or submit a change then. A removal goes out as a denial, and its approvers renew it after the recovery. Any other change exits with 5, and must be proposed again after the recovery.

**Wrong guesses.** Approvals of revocations and changes in a gap with no recovery approved, and of files from the lost blocks, all exit with 5.

**Tests.** `TestARemovalThatIsApprovedWhileARecoveryWaitsIsEnforcedAndThenSealed`; `recovery/removal-during-a-recovery-is-dropped`.
