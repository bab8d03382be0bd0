# New replicas are learners first

## The problem

Only the command that proposed new replicas checked that they ran. If they had stopped by the last approval, the change was sealed all the same, and no majority was left to seal anything more.

## Options

| Option | Why not, or why |
|---|---|
| Check again at each approval | An approval can come from a file, and be sealed much later. |
| Raft's own learners | The group keeps no blocks in Raft, so its learners would catch up on nothing. |
| Refuse the change at the leader | People would have to approve it again for a replica that only needed a minute to copy the log. |
| **Hold it in the leader's pool** | It is sealed by itself once a majority of the new set is heard, can store, and has the head of 3 s ago. Other updates pass it. |

The rule counts the whole new set, so it also holds back a removal that would leave a dead replica needed for the majority.

## What was learnt

An empty replica waits up to 5 s for signers before it takes a branch. A change that needs it now waits that long too, and `TestOneReplicaGrowsToThree` had assumed 1 s.
The leader knows a learner by its key, on the link that the learner dialled. Its new address is still checked only by the command that proposes it.
