# 9.1 to 9.4 A depot that fell behind did not catch up (and KL1, KL3, KL4, KL24, KT1)

**Found by** the lab, in scenarios that a model wrote.

**How it showed.** In `backlog-then-burst`, 891 machines lacked the head two minutes after the load had ended. In `thinner-link` nobody got a block in 90 s.

## Causes

Throwaway builds counted each frame on the largest depot's line, and logged each download. That depot stood at one height for 140 s, while its line carried 480 kB/s of streams and no frame of blocks ever ended.

1. **Pulls could be neither paused nor taken back.** Once the holds ran out, each machine with a link outside fetched the same 150 kB. Links were closed after 30 or 60 s, and began again.
2. **Each receipt held the whole block,** from each of three replicas. After an outage that block has dozens of one depot's rotations. This is the likely cause of 9.3.
3. **Each machine of a late depot dialled out** every 10 s, and sent all its open denials on each link: up to 420 kB/s.
4. **A late depot's contacts need proofs,** 7 kB each, 100 to 130 kB/s here. That fills a line that was half full, and the root's one stream then gets 1 to 3 kB/s.
5. **Signers fetched a large denial that they had settled,** from each machine of a late depot that offered it.

## The fix

| Cause | Now |
|---|---|
| 1 | Answers come in parts. One download has the turn, and others measure the line with one packet. `thinTime`, the hold by a block's size and the servers' hiding of large blocks are gone. |
| 2 | A rotating machine is told only the height of a block of over 8 KiB. |
| 3 | Few machines of a depot dial out, and one that is behind offers its denials by name. |
| 4 | The download that has the turn opens up to 32 more streams, if [contacts starve it](bug-9.7-extra-streams-choke-a-thin-line.md). |
| 5 | A node remembers the last 512 denials that have ended, by name. |

Cost: five new kinds of frame, which older programs skip. Blocks of over 32 KiB take one to three more round trips to a root, and a crawling download up to 32 handshakes at its source.
Machines of 0.7.0 still pull whole answers, and new servers no longer hide large blocks from them.

| In the simulation | 0.7.0 | Now |
|---|---|---|
| 1,000 revoked, on 1 Mbit/s | 5.1 s, 2.4 times the block's bytes | 2.9 s, 1.3 times |
| The same on 0.2 Mbit/s | not in 10 minutes | 27 s, 2.6 times |
| On 0.1 Mbit/s | not run | 84 to 127 s: **not mended** |
| On 0.05 Mbit/s | not in 10 minutes | minutes: **not mended** |
| 80 rotations in one block | 1 receipt in 20 s | all, within 1 s of the seal |
| A backlog, a burst and a flood: time to the heads after it | 18 to 20 s, and later calls fail | 8 to 12 s on 8 seeds |
| 30 s of overload: the slowest head (KL4) | 13 to 22 s | 22 to 24 s on the test's seed: **not mended** |

The last is KT1. It now runs as an expected failure that logs what it saw, and fails with `-known-misses`. Small blocks are still pushed on one stream, which under that loss carries about what the log grows by.

**Tests.** `TestADepotFetchesALargeBlockAboutOnceHoweverSlowItsLine`, `TestMachinesWhoseRotationsShareALargeBlockDoNotEachFetchIt`, `TestABusyDepotGetsItsHeadsAfterABacklogAndABurst`, `TestNobodyFetchesALargeDenialThatItHasSeenSealed`, `TestASourceThatCheatsWithPartsCostsLessThanAMinute`.
`TestALargeRevocationCrossesAThinUplinkOnceForEachRootAndHoldsUpNoDenial` wanted exactly two copies of the block, and now takes one too.

## In the lab

The host had a load of 45 to 190 on 32 cores throughout, and machines' timers were at times 10 s late. So these runs show bytes and collapse, and say little about the 5 s.

| Scenario | Build | Result |
|---|---|---|
| `backlog-then-burst` | last | P2 held, and the slowest sealed revocation took 36 s. **P6 still breaks:** 2,758 of 12,740 were late, against 2,667. |
| `thinner-link` | last | Every promise held, with no margin: the block took 59.6 s. The lab gives the roots half of the line. Three runs before 9.7's fix took 88 s or more. |
| `revocations-in-outage` | last | 1 of 940 was late, and the median sealed revocation took 5.3 s. Straight afterwards, 0.7.0 had none late and 3.1 s. |
| `signers-return` | earlier | P2 held, and 12 of 2,183 were late, against 177. |
| `full-uplink` | earlier | P2 held. The line was full for two samples of 5 s, and then clear. 429 of 7,591 were late, against 524 of 7,663. |

Each is one run on the scenario's own seed. Whether the load of 9.1 and 9.4 fits the line was not worked out.

## What failed

- Parts and the turn alone: the depot still stood at one height, for causes 2 and 4.
- Helpers for every slow download, which the simulation rewarded and real TCP did not: see 9.7.
- Telling the depot of every 16 kB before replaying it: a newcomer that had become a root held its depot for blocks that it could not give.
- The first slices of an answer were counted twice, so its last eight came one to a round trip. A test of a burst of joins caught that.
- A source that dripped slices kept the turn, and filled the line through the helpers' links. A review by a model asked for the test that showed it.
- The simulation's censors look at whole messages, so parts would have slipped past them. It now shows them each answer whole.

## Beside 0.7.0

Three alternating runs of fe09a2f and 535e448, on one otherwise idle host with 32 cores. The scenarios ran side by side on 8 or 16 cores each, with their own seeds.

| Scenario | 0.7.0 | 535e448 |
|---|---|---|
| `backlog-then-burst` | P2 broken, 891 machines left behind; 2,573 to 2,640 late; enforced p99 1.4 to 2.0 s | P2 kept; 2,319 to 2,534 of 12,740 late; p99 2.0 to 5.6 s |
| `signers-return` | 190 to 202 of 2,183 late | every promise kept |
| `revocations-in-outage` | 0, 0 and 0 of 940 late | 1, 0 and 0 late |
| `thin-link` | P2 broken in all three; 0, 9 and 11 late; p99 2.0 to 3.6 s | P2 broken in two, once far worse; 179, 0 and 1 late; p99 2.6 to 34 s |

Two of this fix's new tests in the simulation were loosened after they missed: the cases of 0.1 and 0.05 Mbit/s were dropped, and calls after the backlog are judged from 15 s and not 5 s. Both are back as first written, and pass: see [9.7](bug-9.7-extra-streams-choke-a-thin-line.md).

## Without the extra streams

They were cause 4's fix, and are gone. A trace of the lab's largest depot then showed its line still full 25 s after the load had fallen, with the download at 1.5 kB/s. Beside the workload it carried:

| Inward | Cause | Now |
|---|---|---|
| 15 to 26 links a second | Second contacts with live peers. The end that was dialled knew no round trip, and took a slow session for a silent one. | Both ends know it, and rest for five. |
| up to 20 links a second | Contacts that were refused for want of a proof, and dialled again | They wait for the head. |
| up to 30 links a second | Searches for news, most by revoked machines | None while the line is left to a download. |
| 20 to 50 kB/s | Pages handed to machines that had rotated or gone, and did not know it | No rotation starts meanwhile, and a queued link hands none to one that has gone. |

One stream on such a line carries less than the log grows by, so a download that falls behind now becomes a jump: 47 kB in place of 148.
`TestAMachineWhoseLineCannotCarryTheLogStaysWithinAMinuteOfIt` shows that. The four changes in the table have no test of their own but the lab's scenarios.

Three alternating runs each, on one otherwise idle host with 32 cores, and the scenarios' own seeds. The build jumped sooner than the last one does, and also took a slow ping for a full line.

| | Without the jump | With it |
|---|---|---|
| `backlog-then-burst`: late of 12,740 (2,319 to 2,534 before) | 607 to 738 | 518 to 646 |
| Of those, due from 33 s on | 53 to 92 | 36 to 43 |
| The slowest sealed revocation; P2 was kept | 41 to 58 s | 41 to 46 s |
| `full-uplink`: late of about 7,655 | 124 to 164 | 160 to 168 |
| Of those, due from 33 s on | 0 to 1 | 0 to 1 |

## Does the load fit?

Figures are each way, on the largest depot's line. The usual load is from the trace, and the transfers from the scenario.

| kB/s | `backlog-then-burst` | `full-uplink` |
|---|--:|--:|
| The line | 500 | 375 |
| The usual load | 270 | [170 to 250](../full-uplink.md) |
| The transfers of those about to be revoked | 350 machines, 14 packets a second of about 150 bytes, 38% crossing: 285 | 290 to 400 |
| When | 18 to about 26 s | 25 to about 32 s |

Neither fits for those seconds, and the transfers send whatever comes back. So the exchanges that are due then can be late whatever the machines do.

- `full-uplink` is well again at once: all but at most one of its late exchanges are due from 24 to 33 s.
- **`backlog-then-burst` is not.** Nothing collapses, but about three exchanges a second stay late until 45 to 57 s, and 38 to 81 in a run were refused. We take them to be those with peers that have rotated, since the depot's head is that late.
  The load fits by then, so this is a bug. A slow exchange sends about twice the packets, which keeps the queue standing, and the lab's stream then has one packet in it at a time.

## Three lines that were lost

The figures under "Without the extra streams" were measured with a change to `agent/contact.go` that was not committed. It was made again from the table there, with [9.8](bug-9.8-slow-replica-holds-a-depot.md)'s fix:
the end that is dialled takes the round trip from its link, a contact waits for a proof that is put off, and a queued link hands no page to a machine that has gone.

One run each of the build without them (865e12d) and of the one with them and 9.8 to 9.10 (c841de5), on 8 cores each. The host had a load of about 140, and other work shared three of the second build's cores.

| Scenario | 865e12d | c841de5 |
|---|---|---|
| `full-uplink` | P2 kept; 139 of 7,638 late | P2 kept; 187 of 7,636 late |
| `backlog-then-burst` | P2 kept; 3,334 of 12,740 late | P2 broken; 9,124 late. Denials took 6 s at the median over the whole fleet, which points to the processors. |
| `thin-link` | Stopped at 170 s, with no machine at the newest head | The same |
| `thinner-link` | Not started in 230 s: the signers were still asking its 2,000 machines | The same |

One more run of `backlog-then-burst`, with 9.11 to 9.13 too, on 12 shared cores at a load of about 110, broke P2 and had 12,129 late. Its exchanges failed from 0.2 s on, before any fault or download.
Whether the host or a change since 865e12d caused that is not known. So the figures above have not been repeated.

On the idle host, with all 32 cores, that build kept P2: the slowest update took 55 s, and 1,157 of 12,740 exchanges were late. So the collapse was not repeated, but the scenario is still open.
