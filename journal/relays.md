# Relays in depots, against every machine following a replica

**The problem.** Each revocation has to reach 40,000 machines. Direct links are the simpler design: one hop, no tree to
repair, and no machine that others depend on. A tree adds two or three hops, each with a seal check and an fsync before the
block goes on. On one host the two cannot be told apart fairly, because the machines' own checks fill every core. So the
choice was made on separate hosts.

**Both are in the product,** since a machine that finds no parent follows a replica anyway. `meshlab run --direct` makes
every machine do so. There is no other commit to keep.

**The runs.** `steady.json` at 636eb1f (before its last rebase), alternately, on 100 virtual hosts of 4 cores with 400 machines each and real disks. Each
replica had 4 cores of its own, and each signer one. Traffic between hosts went through tunnels that use the same cores, which
counts against the direct design most. Every run kept every promise. Times are in milliseconds.

| | Relays, three runs | Direct, three runs |
|---|---|---|
| Revocation p50 | 47, 42, 44 | 108, 109, 104 |
| Revocation p99 | 95, 85, 85 | 645, 594, 614 |
| Revocation max | 191, 181, 141 | 2,994, 3,181, 2,994 |
| Receipt p99 | 81, 73, 69 | 383, 386, 421 |
| First exchange p99 | 115, 111, 94 | 401, 407, 436 |
| Any exchange p99 | 64, 59, 61 | 21, 18, 19 |
| Replicas' CPU, s | 6.0, 5.3, 5.1 | 26.5, 26.3, 26.2 |
| Replicas sent, MB | 48 | 2,713 to 2,722 |
| One replica's links | 219 | 13,446 to 13,863 |
| One replica's memory, MB | 144 | 522 to 571 |

**Relays stay.** Their p99 is a seventh, for a fifth of the replicas' CPU and a 57th of their bytes. Direct links miss both the
250 ms and the 1 s target. They slow the next update too: receipts take five times as long at p99. The likely reason is that a
replica is still writing 13,000 copies of one block when the next is due; the replicas were not profiled.

Direct links win one row, the exchanges. That is probably the lab's doing: with relays all 400 machines of a host verify in
the same 50 ms, and a handshake that falls there waits for a core.

Two things were reasoned and not measured. On a WAN, direct links would send the largest depot 3,559 copies of each block
through 10 Mbit/s, some 3 s for each kilobyte. And at 400,000 machines a replica would need 133,000 links, above its limit
of 100,000.

**Most of what is left is the lab's crowding.** A receipt takes about 14 ms. With a tenth of the machines on the same hosts
(4,000 in 30 depots, which also makes the tree shallower) p99 is 24 ms. In the full run 70% of the machines' CPU is replaying
and storing blocks, about 0.3 ms a wave each, and a hundred machines share a core.

**A wrong guess.** The first rehearsal, with 200 machines to a core, had a p99 of 635 ms, and I blamed the lab's collector and
its fsyncs taken two at a time. Fixing both moved p99 only to 555 ms, though p50 fell from 183 to 130 ms. The rest went
with hosts that were larger, and that did not each get a third of the run's intruders.
