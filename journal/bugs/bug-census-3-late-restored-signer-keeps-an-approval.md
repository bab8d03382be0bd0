# census-3: a signer that is restored after a fork has healed keeps an approval that it had discarded

**Found by.** Testing of forks and restores, on real processes. It is open.

**Showed as.** A signer discarded its approval on a branch that was lost, and was off while the fork healed. It was then restored from a backup older than the proposal. It got its approval back by mail, and one more approval revoked the machine.

**Cause.** An approval of a revocation signs no height or time. Only the approver's disk dates it, and a replay spares an approval that comes back without a date ([rewait-2](bug-rewait-2-restored-signer-discards-a-good-approval.md)).

**Why the signer cannot tell.** In one run it approves before the fork, and discards on the lost branch. In another it approves after the fork, and discards nothing. It is restored from the same backup in both, and gets the same log and the same signature. The approval must go in the first run, and stay in the second.

**A fix left to try.** The other signers can tell, since they held the approval before the fork in the first run only. Each would have to store a height and a start nonce for every approval that it holds, and stop counting and mailing the early ones at a supersession. They cannot sign the discard, so a copy from a file would still count. This was not tried.

**Test.** `approvals/late-restored-signer-keeps-a-discarded-approval` is the expected failure.
