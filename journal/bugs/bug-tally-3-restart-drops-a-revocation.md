# tally-3: a restart dropped a revocation that came after the release

**Found by.** The report tally-3.

**Showed as.** A signer that had missed its release and refill revoked a thief, and was restarted. After its return the thief was trusted again, with no alarm.

**Cause.** The command and its moment were only in memory, and the stored denial named an epoch that the release covered. A command was also given up undated if the release arrived before its block.

**Fix.** The signer stores the command. If its denial has ended after a restart, the signer dates the command before it denies again, since a release may have passed unseen. The checkpoints show whether the release and the refill came first. A release that arrives before its block is dated like any other.

**Wrong guesses.** Rebuilding the command from the denial's date. That is the host's clock, and a fast one would renew a released denial.

**What cannot be told.** A signer starts out of reach, takes the command, and restarts before it has heard the network's time. In one run its clock is right, and the command follows the refill. In another the command precedes the release, and a fast clock is corrected at the restart. Disk, clock and log are the same in both. The signer revokes nothing, and raises `lapsed`.

**Cost.** One more row is written and deleted for each `revoke`, after its denials have left. A `revoke` that is waiting when an unsealed release arrives is answered only once the signer has a quorum. A command that 0.9.0 took has no row, and does not outlast the upgrade.

**Test.** `TestARevocationThatFollowedAReleaseGoesOn`, `TestNoRestartRenewsAReleasedRevocation`, `revocations/restart-drops-a-revocation-that-followed-a-release`.
