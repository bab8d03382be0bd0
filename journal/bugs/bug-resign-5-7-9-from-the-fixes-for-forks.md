# resign-5, resign-7 and resign-9: faults in the fixes for forks

**Found by.** The report resign, which tried those fixes on real processes.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A denial that followed a lost refill ended after all (resign-5). | [K3's new epoch](bug-K3-lost-discard-reopens-a-change.md) began before the supersession, with the budget spent. An ended denial never came back. | A supersession has each denial looked at again, and puts such a denial back in force. That covers any change that is sealed in between. | `TestADenialThatAnEpochEndedComesBackOnceItsBranchIsSuperseded` |
| A discarded change stayed open (resign-7). | The new epoch gave way to any approved change, but an addition may wait for good. | It gives way only to a recovery, or to a removal that is being enforced. | `TestAnApprovalStaysDiscardedThoughAnApprovedAdditionWaits` |
| A signer that had just started could not revoke a new machine while most replicas were down (resign-9). | It [took no blocks for 5 s](bug-refork-4-server-copies-the-lost-branch.md). | A signer waits for half a second. | `TestASignerThatStartsWithoutReplicasTakesTheMachinesBlocksAtOnce` |

**Wrong guesses.** Skipping the wait only while no replica is linked passed the script, and failed with one replica up.

**Cost.** Nodes of the live branch do not enforce such a denial between the new epoch and the supersession. A waiting addition must be proposed again after a fork.
An empty or restored signer copies a lost branch if the live replicas answer over half a second late. The signer's cases of `TestAServerThatIsBehindAFork…` were narrowed to match, from 2 s to 0.2 s.
They still failed while the other hosts were off, and so left the first dial unanswered. Those hosts now stay on. Start such a signer while the replicas run.
