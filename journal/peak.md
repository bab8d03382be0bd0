# Why a morning rush collapsed the fleet

## Method

`peak-fifth` was scaled to a quarter: 2,000 running machines of a roster of 40,000, on eight cores of a busy host. A temporary patch counted dials by their call stack and frames by their kind, each second.
Every figure is one run. Counts repeat well there, and tails do not. The first three runs kept all 1,000 joins, which gives each core four times its share of newcomers. The later ones have 250, so the two groups cannot be compared exactly. All revoke 300 at once, and not 1,200.

## What the load must cost

Estimated from the microbenchmarks in [roofline.md](roofline.md), for each machine over the 80 s at full size.

| Work | ms | kB |
|---|---|---|
| 340 single denials at 60 µs, and one of 1,200 machines | 22 | 85 |
| About 1,000 small blocks, at 50 µs | 50 | 450 |
| 20 seals and syncs, 4 s apart | 5 | 10 |
| The blocks of 1,000 joins and 1,200 revocations | 20 | 300 |
| A roster of up to 2.2 MB for 31% of machines, and for one newcomer in eight | 10 | 500 |
| Up to nine first contacts, at 1.5 ms | 14 | 15 |
| A start and two links for three machines in four | 7 | 10 |
| All | 128 | 1,370 |

A machine's share of the host is 320 ms. So the load needs 40% on average, and more than all of it from 26 s to about 35 s. It needs under two dials a machine.

## Where the rest went

The first traced run made 45,000 dials and never recovered.

| Cause | Cost | What fed it |
|---|---|---|
| **A timer that was 5 s late passed for a sleep.** The agent closed every link and tunnel, and began a survey. | Surveys 16,200 dials, parents 12,600, peers 11,500 | Each dial took processor time, which made more timers late. |
| Each new link sent open denials and pages again | 114,000 proofs, 780 MB | The dials |
| A slow roster was asked of a second and a third source | 1.9 GB for 620 machines | Its own slowness |
| Blocks | 1 GB, and a seal each second | |

## What was changed

| Change | Result |
|---|---|
| A message shows that the machine is running | Surveys fell to 7,300 dials, and parents to 7,800. The run still collapsed. |
| Chunked downloads in an early form, one search, and turns | Lagging machines were done in 10 s. But waves a second apart counted as one long download, so every leaf got every chunk: 4.1 GB. It collapsed again. |
| With that mended, and 250 joins; two runs | Every machine reached the head, with 8 dials, 1.9 MB and 181 ms. `enforced_ms` p99 was 3.3 and 5.0 s, recovery 25 and 28 s, and 39 and 80 of 20,150 exchanges were late. |
| A third run, in which overloaded parents also kept their turns | **It collapsed:** p99 23 s, P2 broken, and 7.7 GB of shared chunks. A late machine asks to see its depot's downloads, gets each chunk from both parents, and is later still. |
| A parent whose own work waits over 30 ms shares no chunks downward | Every promise held. p99 1.6 s and max 3.0 s; 467 ms without the bursts. Recovery 9.6 s, 6.8 dials, 1.4 MB and 163 ms. |
| The same, while other work left it about three of its eight cores | **It collapsed,** with 8.7 GB of shared chunks, most of them after the load had stopped. So F6 is not met. The cause was not traced. |

In the last 40 s of the first run with 250 joins, replay takes 22% of the processor time, denials about 12% and the store 8%. Shared chunks were still 1.2 GB, and parents were dialled 100 times a second.
Most of those dials follow from the load: a parent that is off, returns or is revoked moves each of its children. Shifting ranks add to it. In a simulated depot of 500, revoking rank 400, 20, 5, 2 and 0 cost 0, 6, 244, 369 and 495 dials, where 128 would do.
Keeping a former parent was not built, because the rightful one would call the machine every 1.5 s for ever.

## Turns

| Option | Verdict |
|---|---|
| Replicas release a wave every 4 s | Not built. A machine that needs a head would pull it across the uplink, and the whole fleet would still verify at one instant. |
| Leaves get each wave, and put off verifying it | Not built. Messages are about 40% of a wave's cost. |
| **Parents keep the pace of 1 s, and serve leaves in 16 groups** | Chosen. A leaf that cannot wait is one round trip in its depot from the head. |

On a quarter of `rush-small`, `enforced_ms` p99 is 209 ms. The price is `revocation_ms`: p50 1.75 s and p99 4.4 s, where a wave used to take at most about a second.

Four guesses were wrong.

- A machine that is another depot's spare cannot be a leaf. It hears of heads early, and fetches them across the uplink.
- Nor can one that follows a source on trial. Its parent never seemed to keep up, so the trial never ended.
- A wait of "one round from now" never ends if it is asked for again and again.
- Behind a full uplink, turns add 4 s to a head that is already late. Sending late waves at once mended that, but also ended the turns on an overloaded host. A parent now tells the two apart by how long its own work waits. Ending the turns for 16 s after a late wave gained nothing.

## One search

Six mechanisms each had a timer and dialled by themselves. They now list leads or state a need. That removed six intervals from the agent and five from the overlay, and added two. Hails and comparisons after a contact still dial outside the search.

In the simulation of 190 machines:

| Case | Before | After |
|---|---|---|
| Replicas and one depot's roots stall for 7 s of every 7.5, for a minute | 697 to 731 dials | 57 to 82 |
| The same, with only more time for a link that was slow | | 460 to 502 |
| 57 machines return from a power cut | | 2.1 dials each. The others dial up to 1.8 times each, to go back to their parents. |
| Messages that an idle leaf receives in a minute | 36.5 | 18.7 |

The largest step for slow sources was to let the twin cover for a silent parent before dialling a third.

## An idle leaf's bytes were not halved

`BenchmarkADay` fell from 22.2 to 18.1 MB. Blocks are 11.1 MB of that, and beacons 3.1. The day's 12,000 blocks need about 5 MB, and a quorum's signatures every 10 s another 5.6.
So half is out of reach without smaller seals, or slower notice of a coordinator that withholds.
