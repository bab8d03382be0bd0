# ledger-3 and firstday-3: a replica on a lost branch took the lead

**Found by.** The reports ledger-3 and firstday-3.

**Showed as.** A replica returned with a longer, lost branch. With all servers running nothing was sealed any more, not even the supersession.

**Cause.** The leader handed over to the greatest height. The new leader's roll call passed, so it refused every update by its own log and never gave up the lead.

**Fix.** That of [ledger-2](bug-ledger-2-lost-branch-counted-as-a-copy.md): the replica is not in the others' group. Its status names the replicas from which it has parted.

**Wrong guesses.** Mending the roll call is not enough. The hand-over would still go by the greater height.

**Cost.** A replica on a lost branch no longer helps to elect a leader. If most replicas hold that branch, nothing is sealed until their stores are emptied.

**Test.** `TestAReplicaOnALostBranchDoesNotStopTheSealing`, and the finds' scripts.
