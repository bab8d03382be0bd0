# Fleet status is a signed poll, and the audit runs in segments

## Polls

`revoke --wait` must name the machines that have not confirmed, and a hijacked coordinator must not be able to say that they have.

| Option | Why not |
|---|---|
| Each machine acknowledges each head | 40,000 more messages for every wave, on the path that is already the bottleneck, whether or not anyone is looking |
| Unsigned counts, summed by the relays | a relay or a replica could make a depot look up to date |
| **A poll down the tree, answered with a signature over its nonce** | chosen: free while nobody asks, and a liar can only make a machine look silent |

The first two were reasoned about, not built. Reports are verified off the signer's thread, so votes do not wait for them. A cached
answer for 40,000 machines takes 24 ms; a live poll was tried only on 265. Polls go through the replicas, so with those down every
machine is silent.

Two faults were found later. The report first shared its signing purpose with the signers' roll call. And the dashboard's first page
showed every machine as silent, because it had not polled yet.

### The allowance

A machine drops polls beyond 32 in 15 s, which bounds the signatures that a source can ask of it. A dropped poll looks like silence.

| Option | Why not |
|---|---|
| A higher limit | a loop still reaches it, and older machines keep theirs |
| A fixed share for each node | 12 signers and 3 replicas would get two polls in 15 s each |
| Answer from the last poll if it is recent | the answer could predate what the operator has just done |
| Machines reply that they are busy | a new message, which older machines do not send |
| **Each node paces itself by all the polls that it sees, and waiting requests share the next** | chosen: polls already reach every signer and replica, so it needs no message |

Pacing stops at 24, which leaves 8 for polls that cross on the way. Older nodes do not pace, and more than 8 could cross. So a node
that sees 32 also says for 17 s that it is busy, in place of calling machines silent. The price is that a loop of `fleet` runs about once a second.

## The audit

Every seal of 300,000 blocks is about a minute on one core, by arithmetic, and the aim is 10 s. States are immutable, so one pass
without signatures gives each segment its starting state, and the segments are then verified in full side by side. That took 7.8 s
on 32 cores, and 18 s while the host was saturated. The price is `Rehearse` in the core, whose result proves nothing.
