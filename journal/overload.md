# What an overloaded fleet spends its time on

This continues [peak.md](peak.md). The loops that were removed are in [the chunks' page](bugs/bug-review-2-late-machines-draw-copies.md), [the evidence's](bugs/bug-K31-evidence-starves-replay.md) and [the calls'](bugs/bug-review-4-one-slow-callee-mutes-a-machine.md).
**The bytes no longer run away. The peaks still break P6, and a starved host still breaks P2.**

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
These builds thinned out all shared chunks. The final one thins out only pages, and has [its own runs](#the-final-build).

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

## The final build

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
| Lost datagrams, then a link, and a page of 10 kB because its depot lacked a rotation | Open |

These runs are at full size, on a quiet host of 32 cores. The scenarios with fewer cores ran side by side. All kept P1 to P5.
Two runs in which the cores waited over 100 s for the hardware are in brackets. The builds differ by the last of these fixes, and those marked * also had the attempt at K36 that is described below.

| Scenario | Cores | Checks of P6 broken | Of | Before, on 32 cores |
|---|---|---|---|---|
| `large-depots` | 32 | 0, 0 | 21,980 | |
| `thinner-link` | 6 | 0, 0* | 1,048 | |
| `peak-fifth` | 32 | 33, 66* | 78,526 | 65, 606, 38 |
| `full-uplink` | 10 to 12 | (457), 63, 52, 69* | 7,675 | 1.2% |
| `backlog-then-burst` | 16 to 20 | (757), 554, 1,145, 871* | 12,740 | 19% |
| `rush-small` | 32 | 4,583, 8,393, (22,085), 4,637* | 75,807 | 14%, 7% |

Only `backlog-then-burst` has clearly gained.

## Does the load fit?

In the traces a first exchange costs a line about 1.3 kB each way. A payload is taken as 148 bytes with its headers, and each has a reply.

**`full-uplink` does not fit from 25 to 30 s.** The largest depot's line carries 375 kB/s. Its 41 exchanges a second take 53.
The 100 machines that are revoked at 30 s each send 50 payloads a second from 24.9 s on. About 48 of those transfers cross that line, which is 355 kB/s more.
In the three undisturbed runs, no exchange that was due after 32 s was late. So all is well within 5 s of the overload's end.

**`backlog-then-burst` fits, so its late calls are a bug that is still open.** The line carries 500 kB/s, and its 75 exchanges a second take 100.
From 18 s on, about 130 transfers of 14 payloads a second add 275, and those that wait for the dead signers about 40. That is 83%, before the blocks of the backlog.
Once the burst is saved, the load needs a quarter of the line. Yet calls stay late until the load stops at 60 s, nearly all of them to or from that depot.
In the traces, the full router loses datagrams, so calls become links. The depot's one download gets no more of the line than any of those links, so the depot stays behind, and its contacts need pages.

**`rush-small` probably does not fit the lab while the fleet catches up.** Nearly every late exchange goes to the machine that gets 1,460 calls a second.
At [0.87 ms each](contact-in-datagrams.md) that machine needs 1.3 cores. It shares a process of about three with some 1,200 others, of which three in ten are catching up. Its actual share was not measured.
The catching up ends at 5.6 to 8.6 s. In the undisturbed runs, 0, 238 and 2 exchanges that were due after 12 s were late, and none after 16 s. So recovery within 5 s is not shown for every run.

**`peak-fifth`** uses about 70% of the host over its 80 s. All but one of its late exchanges were due in the first 4 s, while 2,400 machines catch up, or from 24 to 36 s, when 2,500 restart and 1,000 join.
The need of those seconds was not measured, and those calls were not traced.

## An attempt at K36

A manifest without chunks holds a machine for up to 4 s, where W2 allows 2. We capped the hold of all such manifests together, until the first verified chunk.
With a cap of 1.85 s, every case of `TestW2NoWordKeepsAMachineFromASource` passed. But an honest source at 5 kB/s needs over 2 s for its manifest and first chunk,
so `TestW2ADownloadThatHasBegun…` failed, and with a cap of 2 s both tests did. The change was dropped. Counting the pieces of the first chunk as progress might satisfy both, but they cannot be verified.

## Not done

- A replica still drops a poll's answers once a signer's link holds 4 MiB. The answers of 40,000 machines are about 3 MB.
- A root still queues up to 2 MiB of a poll's answers ahead of its own requests.
- review-5's waves, and review-6's hedges and pings by each peer's own pace, are unchanged.
- A parent that has jumped has no blocks, so its children jump too: about 700 short jumps in the last traced run.
