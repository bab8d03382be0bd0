# 7.20 A leader without a quorum kept the lead if the fit replica was linked only to the other follower

**Found by** independent testing of sealing, by a model. 0.7.0 has it too.

**How it showed.** Five of twelve signers reached only one follower, whose link to the leader was cut. Nothing was sealed in 40 s, though that follower had a quorum of signers and a majority of replicas.

**Cause.** A leader hands over only along its own links, and the follower between the two refused pre-votes for as long as it heard the leader.

**Fix.** A follower whose leader has said for 3 s that it cannot seal, and that gets a pre-vote from a replica that can, founds a new incarnation. It is elected there, and hands over as any leader does.
No message has changed, and only the replica in the middle needs the new code.

**Cost.** About 4 s without sealing, and two elections. With five replicas, a fit one that is linked to no majority may cause an election every few seconds, while nothing could be sealed anyway.

**Tests.** `TestTheLeadReachesAReplicaThatCanSealBeyondABrokenLinkAndStays`, which also requires that a leader that can seal is left alone. From outside: `servers/fit-replica-beyond-the-leader`.

**Rejected on paper.** Granting the pre-vote is not enough: cut off from the leader, the fit replica lacks Raft's entries. If it founded by itself, it could not know whether the leader can seal, and two fit replicas would depose each other for ever.
The 3 s outlast a pre-vote that is still on its way over a slow path.
