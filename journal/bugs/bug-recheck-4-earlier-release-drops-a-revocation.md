# recheck-4: an earlier release dropped a later revocation

**Found by.** The report recheck-4.

**Showed as.** A signer that had missed its own release and a refill said that it would keep trying a revocation. After its return the machine stayed trusted.

**Cause.** The signer learns of both blocks only after the command, so it took the command for one that the release had ended.

**Fix.** The signer notes when it was given the command. Once it has a quorum, it turns that moment into a height by the signers' stamps (`heightAt`), and denies again if the release and [the refill](bug-resign-6-retried-revoke-outlasts-a-release.md) were sealed by then. Its own clock only measures the time that has passed, so a wrong one does no harm.

**Wrong guesses.** That the two orders look alike. They give the same blocks, but not the same stamps. A block's date would not do, since that is one replica's clock.

**Cost.** A returning signer decides only once it has a quorum. If the stamps are lost, or the release was sealed in the last 5 s before the command on a busy log, the signer raises `lapsed`. A restart dropped the command, which was [tally-3](bug-tally-3-restart-drops-a-revocation.md).

**Test.** `TestAnEarlierReleaseDropsNoLaterRevocation`, `TestNoClockMakesAReleasedRevocationSeemLater`, `revocations/earlier-release-drops-a-later-revocation`.
