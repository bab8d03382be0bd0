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

## The audit

Every seal of 300,000 blocks is about a minute on one core, by arithmetic, and the aim is 10 s. States are immutable, so one pass
without signatures gives each segment its starting state, and the segments are then verified in full side by side. That took 7.8 s
on 32 cores, and 18 s while the host was saturated. The price is `Rehearse` in the core, whose result proves nothing.
