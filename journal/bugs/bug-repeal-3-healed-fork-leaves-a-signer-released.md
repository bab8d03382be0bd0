# repeal-3: the branch alarm's advice left a signer unable to revoke

**Found by.** The report repeal-3. The fix for [tally-1](bug-tally-1-supersession-drops-a-release.md) caused it.

**Showed as.** Approvers released a signer, as the branch alarm asked. The fork healed, and `revoke` on that signer exited with 7, though it had worked on both branches.

**Cause.** A release lasts until the next change of authority. The lost branch had made one, and the alarm did not ask for it.

**Fix.** If the lost branch had ended the release of a signer that is current, the alarm asks for `signer refill` after the release.

**What remains.** The supersession does not wait for the refill, so the alarm can end before it. `doctor` on that signer still warns.

**Cost.** One more proposal.

**Test.** `TestAReleaseOfTheRivalMustBeRepeated`, `forks/healed-fork-leaves-a-signer-unable-to-revoke`.
