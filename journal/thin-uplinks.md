# A depot on 1 Mbit/s

`thin-link.json` broke P2: after 1,000 revocations and 350 joins at once, no machine was at the head. Each step below was judged by a
trace of every frame between servers and machines, because the 32-core host was shared and its load was between 30 and 180. Bytes
are what the servers queued. The line carries 125 kB a second. Most runs were stopped once they had collapsed, and each is one run.

## Letting a denial pass

Two real hosts over the lab's network, with a round trip of 100 ms. A small frame follows one of 268 kB by 0.2 s.

| | Small frame, 1 Mbit/s | Large, 1 Mbit/s | Large, 100 Mbit/s |
|---|---|---|---|
| Whole frames | 2,081 ms | 2.28 s | 0.2 s at most |
| Chunks | 2,082 ms | 2.28 s | 0.2 s at most |
| Chunks under a window; kept | 124 ms | 2.83 s | 0.37 s |

Chunks alone gain nothing, since the buffers along the path take the whole frame. The window costs a slow start, which real TCP has anyway and the lab's has not.
Shrinking it at a queue of 200 ms let that peak at 686 ms in a model of the line, and at 100 ms at 424 ms.
Two ways were rejected unmeasured. `TCP_NOTSENT_LOWAT` bounds only the sender's own socket. A second link costs a handshake and a socket for each tie, and still shares the router's queue.

## The mass revocation

| Added | What crossed |
|---|---|
| Silence counted by bytes | 122 answers with blocks from signers, 34 MB in 24 s. Every machine with a link to a signer pulled. |
| Large blocks announced | 92 copies of the 36 kB denial, one on each link |
| Large denials announced | No copy: the replica had settled it before the root asked. Then 111 answers with blocks, once a wait of 1 s had lapsed. |
| A wait that grows with the size | 33 copies of the denial, 4 s late. The root was among the revoked, so the replica withheld it. 400 dials by signers that had lost their links. |
| An answer that passes the guard; three links from a signer to a depot; a pull that crossed the announcement gets nothing | One denial and two blocks. Then the revoked dialled the replicas for ever: 400 kB a second of proofs that they were out. |
| A departed machine stops dialling | One denial and two blocks |

A later run, at a load of 126, collapsed again. The replica announced late, and word of the first fetch took over a second to cross the depot, so 20 machines
fetched the denial within the 0.5 s over which they were spread. They now wait 1 to 4 s, with few drawing a short wait. The limit on waiting for a download is spread likewise.

## The joins

We suspected handshakes. They are 620 bytes each way. The cost was in what followed: in 20 s the genesis, of 2.2 kB, went out 3,151 times, with 7,313 pings each way.

| Added | Result |
|---|---|
| No hedge while bytes arrive, few pings, and a pause after any step over 0.8 s | Collapse. A full queue adds only 0.5 s, so half of the crowd saw nothing. The roots' links starved, and newcomers fetched rosters from servers. |
| A pause after 0.4 s, by the replica's count of the crowd | The handshakes passed. Collapse 10 s later: each newcomer got a mark for every block, each root a seal, and ten machines at once pulled what the tree was late with. |
| Two heads between waves; a machine that pulls tells its depot | Every promise kept, and the last join after 44 s |

A lower threshold without the count would have made a lone join on a slow path wait for many seconds. The simulation passed the first row, since its queue loses nothing.

## Where that leaves it

| `enforced_ms` | p50 | p99 | Last join |
|---|---|---|---|
| `thin-link.json`, at a load of about 40 | 1,766 | 2,138 | 46 s |
| The same before the waits were spread, at a load of 110 to 150 | 2,593 | 4,252 | 44 s |
| Its joins alone | 271 | 721 | 54 s |
| Its mass revocation alone, on 1 Gbit/s, two runs | 3,424 and 724 | 8,700 and 1,317 | |

The target of 1,500 ms was missed on this host. The mass revocation is 96% of the samples, and the last row shows that processors can bound it there, whatever the line.
The denial also shares the line with the start of its own block. Holding that wave back for 0.5 s was tried and dropped: in the simulation, a depot whose root
was among the revoked then took over 20 s to get the block. Why was not established.
During the joins the line is about 80% full, and nothing gives a root's link priority over the others. A depot that does get far behind on such a line still recovers badly.
