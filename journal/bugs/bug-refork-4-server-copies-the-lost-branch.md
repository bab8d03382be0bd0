# refork-4: an empty or restored server copied the lost branch

**Found by.** The report refork-4, for replicas. The simulation then showed the same of signers.

**Showed as.** One replica held a lost branch, and a second lost its store. The second copied the first, the two were the majority, and nothing was sealed.

**Cause.** Both branches continue a log that ends before the fork. A server took blocks from whoever answered first, and never takes a block back.

**Fix.** Signers and replicas tell each other their runs (`wire.ReplicaHead`). A replica refuses blocks that are rivals of the heads of so many signers that the rest are no quorum.
A signer refuses those that are rivals of most replicas' heads. After a start, a replica waits up to 5 s until it has heard enough of them, and a signer [half a second](bug-resign-5-7-9-from-the-fixes-for-forks.md). The check is on the blocks, so it also covers a machine as their source.

**Wrong guesses.** Having the source hold its blocks back leaves out machines. Copying only from signers would send the whole log over their lines, and one of them may be on the lost branch.
Emptying a store unasked could destroy the only copy of a branch.

**What remains.** Two runs look the same to a replica that reaches one other replica and no signer:

1. That replica has the live log, and the signers are off or reach only it. The blocks must be copied, or machines lack them and no receipt is given.
2. That replica has a lost branch. The blocks must not be copied.

The first is far more common and delays revocations, so the wait has a limit.

**Cost.** A replica that starts without enough signers catches up 5 s later. So does an empty replica if the signers of the log's first blocks have retired.

**Test.** `TestAServerThatIsBehindAForkCatchesUpAlongTheLiveBranch`, and the find's script.
