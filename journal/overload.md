# What an overloaded fleet spends its time on

This continues [peak.md](peak.md). The loops that were removed are in [the chunks' page](bugs/bug-review-2-late-machines-draw-copies.md), [the evidence's](bugs/bug-K31-evidence-starves-replay.md) and [the calls'](bugs/bug-review-4-one-slow-callee-mutes-a-machine.md).
**The bytes no longer run away. The peaks still break P6, a large depot's calls can stay late for as long as the load lasts, and a starved host or a very thin line can still break P2.** [The last runs](#the-runs-of-091) are near the end.

## Method

A temporary patch logged every frame, dial and turn, and took a profile every 10 s. It ran `peak-fifth` with 1,500 machines for 70 s, on seven cores of a busy host.
Each figure is one run. Counts repeat there, and times do not: one build broke P2 96,387 times, and then not at all.

## What the machines waited for

They waited for replay. In the lab that takes turns, and other work does not. From 30 s to 100 s the whole fleet took 36 to 550 heads from its parents in 10 s, against 8,000 before.
Once machines were 256 blocks behind, their calls became links, each link brought evidence, and that work left replay under a tenth of the processor.

| Build | kB a machine | Processor ms | Storing evidence on disk | Checks of P2 broken | Late, of 13,700 |
|---|---|---|---|---|---|
| Before | 3,979 | 358 | 20% | 474,684 | 5,253 |
| Chunks only as proof, no replay of stored proofs, and one proof holds up no other caller; two runs | 1,723, 1,619 | 320, 249 | 10% | 96,387, 0 | 3,814, 2,351 |
| Renewals paced by the clock | 1,692 | 309 | 13% of the peak | 119,589 | 4,205 |
| Renewals and storing wait behind queued work, and a page stays good until the next renewal | 1,637 | 275 | 2% of the peak | 3,426 | 3,113 |

## Full size

One run each, on 32 cores of a shared host. "Wait" is the seconds that the cores waited for the hardware.
These builds thinned out all shared chunks. Later ones thin out only pages, and have [their own runs](#with-only-pages-thinned-out).

| Scenario | Build | Wait | `enforced_ms` p99 | Checks of P2 broken | Late | kB a machine |
|---|---|---|---|---|---|---|
| `peak-fifth` | 0.9.0, on another day | 356 | 34,243 | 9,207,599 | 44% | 6,699 |
| | New, profiled | 387 | 5,902 | 75,886 | 18% | 1,983 |
| | 0.9.0, on another day | 9 | 7,541 | 733,960 | 16% | 3,869 |
| | New, with the fixes for calls | 13 | 4,260 | 0 | 0.8% | 1,901 |
| The same on 16 cores | New, profiled | 0 | 7,332 | 5,819,564 | 37% | 2,048 |
| `firm-peak-fifth` | New, profiled | 4 | 320 | 0 | 0.4% | 710 |
| `rush-small` | 0.9.0 | 147 | 710 | 0 | 27% | 194 |
| | New; two runs | 4, 37 | 457, 312 | 0 | 14%, 7% | 174, 171 |
| `full-uplink` | New | 2 | 2,599 | 0 | 1.2% | 321 |
| `backlog-then-burst` | New | 7 | 9,191 | 0 | 19% | 413 |
| `thin-link` | New | 9 | 1,654 | 0 | 0 | 616 |

On 16 cores every machine reached the head. A machine's share is 160 ms there, and it used 224. Signatures took 17%, system calls 10%, taking pieces 6%, handshakes 5% and evidence 6%.

## With only pages thinned out

`peak-fifth`, alternately on a quiet host of 32 cores. Every run broke P6, and each had transfers that had not begun at their revocation.

| Build | Wait | `enforced_ms` p99 | Checks of P2 broken | Late, of 78,525 | kB a machine | Processor ms |
|---|---|---|---|---|---|---|
| 0.9.0 | 228 | 17,514 | 5,843,716 | 26,365 | 5,922 | 485 |
| 14b36acd | 5 | 3,799 | 0 | 65 | 1,924 | 218 |
| 0.9.0 | 5 | 6,021 | 731,867 | 10,773 | 3,904 | 324 |
| 14b36acd | 14 | 4,129 | 0 | 606 | 1,971 | 223 |
| 0.9.0 | 23 | 5,964 | 907,933 | 10,361 | 4,436 | 346 |
| 14b36acd | 1 | 2,890 | 0 | 38 | 1,985 | 209 |

## Wrong guesses

- **That all shared chunks could be thinned out.** The slowest enforcement of `thinner-link` took 65 s at 16 KiB a second, and 21, 24 and 56 s at 32 KiB. 0.9.0 took 25, 31 and 33 s beside those three. With only pages thinned out it took 30 s, in one run on another host.
- That pacing renewals by the clock would do. Each answer brought a newer checkpoint, which made the awaited pages stale again.

## What the late calls waited for

A temporary patch logged every frame, datagram and dial, and each line's queue. It ran `full-uplink`, a third of `backlog-then-burst` and a fifth of `rush-small` on seven cores of a busy host. Late calls were read line by line.

| The call waited for | State |
|---|---|
| A line that copies of Calls and needless handshakes had filled | [Fewer of both](bugs/bug-K34-slow-calls-fill-the-line.md) |
| A link, after a callee had wrongly said that it was busy | [Fixed](bugs/bug-K34-slow-calls-fill-the-line.md) |
| Its Confirm, behind thousands of others | [Fixed](bugs/bug-K34-slow-calls-fill-the-line.md) |
| A line on which every contact fetched the head again | [Fixed](bugs/bug-K34-contacts-fetch-the-head-again.md) |
| The late timer of a survey | [Fixed](bugs/bug-K32-survey-waits-for-a-late-timer.md) |
| Lost datagrams, then a link, and a page of 10 kB because its depot lacked a rotation | [Narrowed](bugs/bug-K34-contacts-send-a-late-depot-pages.md) |
| An Answer, from a callee that could not open the Call | [Fixed](bugs/bug-K32-outdated-caller-gets-silence.md) |

These runs are at full size, on a quiet host of 32 cores. The scenarios with fewer cores ran side by side. All kept P1 to P5.
Two runs in which the cores waited over 100 s for the hardware are in brackets. The builds are from before the last two rows, and those marked * also had the attempt at K36 that is described below.

| Scenario | Cores | Checks of P6 broken | Of | Before, on 32 cores |
|---|---|---|---|---|
| `large-depots` | 32 | 0, 0 | 21,980 | |
| `thinner-link` | 6 | 0, 0* | 1,048 | |
| `peak-fifth` | 32 | 33, 66* | 78,526 | 65, 606, 38 |
| `full-uplink` | 10 to 12 | (457), 63, 52, 69* | 7,675 | 1.2% |
| `backlog-then-burst` | 16 to 20 | (757), 554, 1,145, 871* | 12,740 | 19% |
| `rush-small` | 32 | 4,583, 8,393, (22,085), 4,637* | 75,807 | 14%, 7% |

The fixes of the last two rows were compared with f99a48c4 alternately, on 20 and 12 cores of a quiet host. Every run kept P1 to P5.

**"After" is b0267eed, and not today's code.** That build measured a silent path with a TCP knock, held links back for up to 3.5 s, and withheld pages for a whole download. Calls on paths that are slow by nature were then late.
So [the knock was dropped](bugs/bug-relink-2-knock-holds-back-a-link.md), and [pages wait only 1 to 2 s](bugs/bug-relink-1-distant-call-waits-for-a-download.md).
The gain in `backlog-then-burst` [is gone](#the-runs-of-091).

| Scenario | Build | Checks of P6 broken | The last late exchange of the load was due by | Slowest update, s |
|---|---|---|---|---|
| `backlog-then-burst` | Before | 767, 766, 646 | 60 s, when the load stops | 49, 62, 54 |
| | After | 87, 240, 327 | 32, 44, 40 s | 28, 35, 38 |
| `full-uplink` | Before | 52, 75, 56 | 36, 32, 32 s | 13, 12, 12 |
| | After | 57, 51, 57 | 32 s | 13, 12, 12 |

## Does the load fit?

In the traces a first exchange costs a line about 1.3 kB each way. A payload is taken as 148 bytes with its headers, and each has a reply.

**`full-uplink` does not fit from 25 to 30 s.** The largest depot's line carries 375 kB/s. Its 41 exchanges a second take 53.
The 100 machines that are revoked at 30 s each send 50 payloads a second from 24.9 s on. About 48 of those transfers cross that line, which is 355 kB/s more.
In three undisturbed runs of b0267eed and one of 0cd50509, no exchange that was due after 32 s was late. So all is well within 5 s of the overload's end.

**`backlog-then-burst` has no room from 18 s until its burst is enforced, at 28 to 32 s.** It was traced with 1,800 machines, the full load and the same line of 500 kB/s.
From 20 to 24 s the largest depot offers that line 340 to 370 kB/s each way in payloads and pings, and about 120 in the datagrams of contacts. The router's queue grows from 18 s on, before any contact has turned to a link.
An earlier estimate of 83% left out the payloads that each exchange repeats every 0.2 s.
**Afterwards the load fits, but on a9b7ca75 calls were late until the load stopped at 60 s. That part is a bug, and is open.** About 850 of the 1,169 late calls were due after 32 s. The depot's download gets 3 kB/s a stream until the queue has gone, and until then its calls to and from rotated machines fail.

**`rush-small` does not fit the lab while the fleet catches up.** Nearly every late exchange goes to the machine that gets 1,460 calls a second. At [0.87 ms each](contact-in-datagrams.md) that machine needs 1.3 cores.
It shares a process of about three with some 1,200 others, of which three in ten are catching up.
In a trace at a fifth of the size, on seven cores of a busy host, its Confirms waited 1.4 to 2 s in a queue of up to 380. So it served about 190 a second of 290. All 166 late exchanges were due in the first 6 s.
Two things made more work there. Callers dialled while their Confirms waited, and callers with old rosters got no answer. The first now wait longer, and the second are declined.
At full size the catching up ended at 5.6 to 8.6 s, and 0, 238 and 2 exchanges that were due after 12 s were late. So recovery within 5 s is not shown for every run.
On 0cd50509 the catching up ended at 11.1 s, and the last late exchange was due before 16 s. Of the 8,087 exchanges that took over 5 s, 8,029 went to that one machine.

**`peak-fifth` does not fit 32 cores in its first 4 s, or from 26 s to about 39 s.** On a9b7ca75, all but one of the exchanges that took over 5 s were due in the first 4 s, or from 26 to 44 s. In three runs, eight were due after 38 s.
Its events were run one at a time with 400 machines and the full roster, and the workers' processor time was multiplied by 20. That is one run on a busy host, which probably overstates each cost.

| Work | Core-seconds at full size |
|---|---|
| 2,480 machines catch up, at 38 ms each | 95 |
| 2,500 restart, at 22 ms each | 54 |
| 1,000 join | 36 |
| Every machine verifies those joins, by [an estimate](peak.md#what-the-load-must-cost) | 70 |
| Every machine takes the 180 concurrent updates | 120 |

The exchanges take 5 cores, and the steady updates an estimated 6. The other 21 need 4.5 s for the first row, and 13 s for the rest, which all begin within 2 s.
In a trace with 1,200 machines on seven cores, 48 of 74 late exchanges were due from 27 to 30 s. Each step of a call then waited 0.5 to 2 s for the processor, and newcomers waited up to 6 s before their first Call. No loop was found.

**`peak-fifth` does not fit 16 cores.** The exchanges and the steady updates leave 5 cores, which need 75 s for the table's 375 core-seconds. The slowest update took 103 s.

**`firm-peak-fifth` fits on average, so its late calls count as a bug, which is open.** Its 8,141 machines used 197 and 215 ms each in the two runs that kept P2. That is at most 1,750 core-seconds, of the 2,880 in 90 s.
The largest depot has 1,228 machines, so it begins about 77 exchanges a second. They take 100 of its line's 1,250 kB/s.
Nearly all late calls were due from 20 to 38 s. At 20 s, 2,000 machines lose power, and they return at 32 s. Over both runs, two thirds of the late calls were due before that, when the fleet has less to do.
So the likely cause is the search for new paths through NAT, and not the load. That was not traced, and the cores' use was not measured second by second.

## The runs of 0.9.1

[Performance](../docs/performance.md) has the figures. "Wait" is the seconds that the cores waited for the hardware, in each run. The slowest update is the maximum of `update_ms`, which is not the clock of P2.

| Scenario | Commit | Wait | Wait of 0.9.0 | Slowest update, s | On 0.9.0 |
|---|---|---|---|---|---|
| `peak-fifth` | a9b7ca75 | 5, 4, 10 | 31, 3, 7 | 43, 46, 53 | 122, 80, 115 |
| The same on 16 cores | a9b7ca75 | 0 | 1 | 103 | 257 |
| `backlog-then-burst` | a9b7ca75 | 4 | 6 | 56 | 75 |
| `large-depots` | a9b7ca75 | 8 | 42 | 11 | 12 |
| `firm-peak-fifth` | b998ec15 | 62, 1,528, 3 | 203, 12, 157 | 22, 110, 19 | 24, 16, 30 |
| `thin-link` | 0cd50509 | 10 | 4 | 43 | 43 |
| `full-uplink` | 0cd50509 | 2 | 2 | 11 | 12 |
| `rush-small` | 0cd50509 | 7 | 37 | 8 | 10 |
| `thinner-link` | 0cd50509 | 2 | 3 | 65 | 54 |
| The same, five side by side | 823547a5 | 65 | 14 | | |
| `firm-day-fifth` | 823547a5 | 1, 783, 628 | 14, 97, 463 | | |
| `failover-quarter` | 823547a5 | 544, 2, 1 | 713, 244, 4 | | |
| `signer-removal-quarter` | 823547a5 | 1 | | | |

`large-depots` has 5,000 machines in two depots. In 40 s it freezes 24 relays, slows seven signers' disks, removes a stolen signer and cuts the power of 200 rotating machines.

**`thinner-link` broke P2 in one run of six, and so did 0.9.0.** Its slowest enforcement took 65 s once, and otherwise 14 to 30 s. That of 0.9.0 took 69 s, 54 s, and otherwise 14 to 28 s.
The other runs show that the load fits the line, so this is a bug. It is open, and was not traced.

In the `firm-peak-fifth` that broke P2, calls failed from the first second, before any fault. The host's wait is the likely cause, but the run cannot show that.

An earlier set ran on fe1068c6, or just before it for `firm-day-fifth`. `restart-quarter`, `cold-storm-quarter` and `split-view-quarter` have not run since.

| Scenario | `enforced_ms` p99, fe1068c6 | 0.9.0 | Promises broken, fe1068c6 | 0.9.0 |
|---|---|---|---|---|
| `firm-day-fifth` | 99 to 100, in three runs | 93, 94, 121 | none | P6, in two runs |
| `failover-quarter` | 168, 201, 207 | 170, 175, 185 | none | none |
| `restart-quarter` | 120 | 119 | none | none |
| `cold-storm-quarter` | 377 | 497 | none, but the run failed: a transfer had not begun at its revocation | none |
| `signer-removal-quarter` | 263 | 289 | none | none |
| `split-view-quarter` | 1,230 | 1,586 | none | none |
| `firm-peak-fifth` | 410 | 381 | **P6, in 243 of 49,248 checks** | P6, in 362 |

## An attempt at K30

Each machine was allowed four unfinished contacts to one other depot, and an unanswered one gave up its place after 1.5 s. `TestW5NewsWaitsBehindAnUnboundedQueue` then kept its limits, where its denial had taken 21 s.
But a machine with traffic for 40 switched-off machines of a depot did not reach a running one there in a minute, where it had taken 0.1 s. Fair turns would still take 15 s. The change was dropped.
Until the first answer, a depot that is mostly off looks the same as one behind a long queue. Pacing only after a slow answer was not tried.

## An attempt at K36

A manifest without chunks holds a machine for up to 4 s, where W2 allows 2. We capped the hold of all such manifests together, until the first verified chunk.
With a cap of 1.85 s, every case of `TestW2NoWordKeepsAMachineFromASource` passed. But an honest source at 5 kB/s needs over 2 s for its manifest and first chunk,
so `TestW2ADownloadThatHasBegun…` failed, and with a cap of 2 s both tests did. The change was dropped. Counting the pieces of the first chunk as progress might satisfy both, but they cannot be verified.

## Not done

- A replica still drops a poll's answers once a signer's link holds 4 MiB. The answers of 40,000 machines are about 3 MB.
- A root still queues up to 2 MiB of a poll's answers ahead of its own requests.
- review-5's waves are unchanged. In the trace of `peak-fifth`, callers with newer fingerprints took about 25 machines a second out of their turns at most, for 4 s each. That is under a tenth of the fleet. Its other causes were not measured.
- review-6's hedges and pings do not go by each peer's own pace.
- A roster's patch counts as small, so on a full line many machines fetch it at once. One traced depot took about 20 copies of 28 kB in 10 s. Its newcomers each fetched a whole roster from a signer, too.
- While the signers are down, a depot's overdue machines open 20 to 40 links a second to compare denials and to answer hails.
- A parent that has jumped has no blocks, so its children jump too: about 700 short jumps in the last traced run.
