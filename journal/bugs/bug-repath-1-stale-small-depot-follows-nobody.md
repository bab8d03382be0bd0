# A small depot that went stale followed nobody

**Found by.** The report repath-1. The fix for branchsite-2 (409b2ee0) caused it.

**Showed as.** With the replicas dead for 45 s, a small depot behind NAT answered no poll. If it had no way to the servers, it stayed stale and silent after they returned.

**Cause.** A root that needed a replica made spares of its links to other depots at once, whether or not a replica answered. A spare brings no beacons and no polls. Without beacons the root stayed stale, which renewed its need for a replica.

**Fix.** The root dials the replicas as before, but follows another depot until a link to a replica is live.

**Cost.** While no replica answers, small depots that can dial each other may follow each other. Each keeps dialling the replicas, so such a ring ends when one answers.

**Test.** `TestAStaleSmallDepotFollowsAnotherWhileNoReplicaAnswers`, `monitoring/stale-small-depot-answers-no-poll` and `depots/small-depot-never-follows-again`.
