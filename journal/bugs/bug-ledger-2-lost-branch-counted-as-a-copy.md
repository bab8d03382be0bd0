# ledger-2 and firstday-6: a lost branch counted as a stored copy

**Found by.** The reports ledger-2 and firstday-6.

**Showed as.** A replica returned with a longer, lost branch. `revoke` then exited with 0 while one replica of three had the block.

**Cause.** `Presence` and Raft's entries name a height and no branch, so any greater height passed for a copy.

**Fix.** A replica sends its head and runs (`wire.ReplicaHead`) before its messages to the group. Two replicas whose logs have parted exchange no such messages.
A replica that was behind fits both branches until it catches up. If it then parts from one that it had heard, it forgets what was committed and leaves the incarnation.

**Wrong guesses.** A hash in each Raft entry would be unsafe in an upgrade: 0.9.0 reads an entry that it cannot decode as height 0, and acknowledges it at once.

**Cost.** One message of 40 to 900 bytes to each replica, with each block and once a second. Older replicas skip it, send none, and still count by height. Branches within one run are not told apart.

**Test.** `TestALostBranchIsNoCopyOfABlock`, `TestAReplicaForgetsWhatWasCommittedOnTheBranchThatItDoesNotTake`, and the finds' scripts.
