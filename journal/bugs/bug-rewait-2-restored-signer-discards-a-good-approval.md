# rewait-2: a restored signer discarded a good approval after a fork had healed

**Found by.** Testing of the latest fixes, on real processes.

**Showed as.** One signer was restored from a backup, and a revocation that it had proposed after the fork vanished from every signer. With a long log, so did one that it had proposed after the healing.

**Cause.** Replaying the superseding block discarded every approval from before the process started. Only memory said when an approval was given.

**Fix.** The signer stores the height of each approval of a revocation, and its start nonce until a block carries that. It spares approvals from after the fork. The replay also spares those that come back while the signer is behind.

**Wrong guesses.** A height alone is not enough, since no block need be sealed between the rollback and the approval.

**Cost.** One row for each open revocation. A good approval is still discarded if it cannot be dated, as when the signer restarts again before any block is sealed. That can also happen if the signers restart together again below the lost branch's height. Such a discard is logged, and raises no alarm of its own.

**Tests.** `TestAnApprovalFromAfterTheForkOutlastsAReplayOfTheSupersession`, `TestAnApprovalThatReturnsDuringAReplayOutlastsAnOldSupersession`, `approvals/long-replay-discards-a-good-approval`, `approvals/absent-signer-reopens-a-revocation` and `approvals/restored-signer-discards-a-good-approval`.
