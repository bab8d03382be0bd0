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

## Not done

- The late calls of `full-uplink`, `backlog-then-burst` and `rush-small` were not traced.
- review-5's waves, and review-6's hedges and pings by each peer's own pace, are unchanged.
- A parent that has jumped has no blocks, so its children jump too: about 700 short jumps in the last traced run.
