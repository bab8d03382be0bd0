# A small depot whose only way out was its neighbour followed nobody

**Found by.** The report repath-2. The fix for branchsite-1 (409b2ee0) caused it.

**Showed as.** Two depots shared a site whose router let only one of them out. The other went stale and was silent in every poll, though all servers ran.

**Cause.** Its neighbour had dialled it back, so it needed a replica. As in [repath-1](bug-repath-1-stale-small-depot-follows-nobody.md), it gave up its source without having one.

**Fix and cost.** Those of repath-1.

**Test.** `TestASmallDepotThatItsNeighbourCanDialFollowsItWhileNoReplicaAnswers`, and `depots/inner-depot-follows-nobody`.
