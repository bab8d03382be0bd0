# tally-1: a supersession dropped a sealed release

**Found by.** The report tally-1.

**Showed as.** All servers were restored to before a release, and superseded the lost branch. A machine then returned with the released denial, and the leader sealed it.

**Cause.** Nothing compared the two heads' `DenialsFrom`.

**Fix.** A release is one of the changes that the branch alarm lists, and that approvers repeat before the supersession. Until then the leader seals no denial that the lost release covers.

**Wrong guesses.** Repeating the release unasked. It would also end a revocation that the signer made after the restore, with nobody to read the plan.

**Cost.** Such a fork no longer heals unaided. Nor does one that spent a whole budget and refilled it in the next change, since its checkpoints are the same. While the alarm lasts, that signer's new denials of the released epochs are enforced and not sealed.

**What remains.** A denial that reaches the leader before the lost branch is sealed: the restored servers see the same as if there had been no release. The repeated release ends at the live epoch, so it misses a denial from a higher epoch of the lost branch.

**Test.** `TestAReleaseOfTheRivalMustBeRepeated`, `TestASpentBudgetIsNoRelease`, `TestADenialThatALostBranchReleasedIsNotSealed`, `forks/supersession-drops-a-release`.
