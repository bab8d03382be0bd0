# A busy depot's uplink collapsed

**How it showed.** `steady-wan.json` on 100 hosts (3de7891) met its revocation target, with a p99 of 249 ms, and broke P6:
1,499 of 30,556 exchanges took over 5 s. 1,198 of the slow ones went to the largest depot, which holds four of the
busiest peers. Their times were level at 1.5 s, began to climb after 20 s, and from 36 s on stayed at the lab's limit of
10 s. A queue that never drains under a level load means that delay was making more traffic.

**Three suspects,** found by reading the code. Bytes were not counted by kind.

| | Tried | Result |
|---|---|---|
| A dialler asked the peer's six keepers after 0.3 s without an answer. A handshake between two depots takes up to 0.6 s. So most first contacts made six more TLS links, three into the same depot, and a slower link made that certain. | Ask once a dial has failed, or at the first retry after 1.5 s. | No exchange over 1.6 s; revocation p99 224 ms. Kept. |
| Heights differ at most contacts, so a busy peer sends the same blocks to each caller. | On top of that, leave a gap of up to 32 blocks to the tree if both gates pass (7c5c2ab). | No exchange over 1.7 s; revocation p99 220 ms; the same bytes received. Taken out: it gains nothing measurable, and can keep a revocation from a machine for longer. |
| The lab splits a depot's 10 Mbit/s among its processes, so a busy peer there had 1.1. | Left alone. | It makes the test harder than the scenario asks. |

I expected the second to matter as much as the first, and built both before measuring either.

**The price.** A machine that has moved, whose old address is silent and whose move is not sealed, is now found after 1.9 s and
not 0.3 s. `TestFirstContactAcrossAWANAsksNoKeeper` fails on the old delay.
