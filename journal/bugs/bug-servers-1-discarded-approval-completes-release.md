# servers-1: a discarded approval completed a release

**Found by.** The report servers-1.

**Showed as.** A signer that had missed a sealed discard approved its old copy of a release. Every node took the release, the log sealed it, and a revoked machine was back in.

**Cause.** Three places judged discards, each by its own rule. The builder checked only changes, the denial set checked nothing, and the signer called every complete proposal but a change irrevocable.

**Fix.** `Trail.CheckDiscards` is the one rule, and blocks, votes and denial sets all call it. Servers look discards up in their log. A machine remembers the discards in the blocks that it applies.
A node that refuses a denial for a discard sends back the signed discard (`wire.Discarded`). A machine that had taken the denial then drops it, puts back the revocations that it had lifted, and passes the discard on.

**Wrong guesses.** A rule of the log alone leaves the release in force on machines for good, since it is then never sealed.
Holding a release back from every peer that is ahead would stop releases while blocks are lost.

**Cost.** One new message, which 0.9.0 skips. A machine that has restarted since the discard, or has jumped over its block, takes the void release until a neighbour answers. It cannot tell that release from a good one.
Nodes of 0.9.0 keep it until they are upgraded, which caused [recheck-2 and recheck-3](bug-recheck-2-and-3-old-nodes-keep-a-void-release.md).

**Test.** `TestTheLogTakesNoReleaseThatNeedsADiscardedApproval`, `TestADiscardedApprovalCompletesNoRelease`, `TestSignersThatKeepAReleaseWhichTheLeaderLacksStallNothing`, and `revocations/discarded-approval-completes-release`, which now also watches the outage.
