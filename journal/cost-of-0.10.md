# What 0.10.0 costs on an ordinary day

## The problem

`firm-day-fifth` was to be no slower than on 0.9.1, and doors were to cost at most a tenth more. **The first aim is missed:** the median revocation takes about 7 ms longer, and p99 about 20 ms. Doors meet the second aim here, but [not in an idle depot](doors.md#the-cost-in-depots-of-25).

[Later changes](trimming-a-denial.md) took about half of that back.

Three things changed at once, so each was timed against the one before it.

| Commit | What it adds |
|---|---|
| eeeccb59 | Nothing: it is 0.9.1. |
| acd2fb9f | The lab gives traffic relays and the data centre their own processes, and keeps the other workers off one core in eight. The product has some deletions and small fixes. |
| c76a388b | Doors, and a call's one deadline. |
| f5f44d45, dc827fe4 | Version 4 of the rules: tickets, the blocklist, and the history of block hashes. |

## The runs

In each table, two commits ran alternately on a fresh VM with 32 AMD EPYC cores, whose host had other tenants. Compare figures only within a table.
Every run is given, in order, and times are in milliseconds. In the runs marked †, the cores together waited over 100 s for the hardware.
`cpu_ms` is for one machine, and includes the lab's work in the workers.

```sh
go build -o bin/ ./cmd/meshlock ./cmd/meshlab && bin/meshlab run scenarios/firm-day-fifth.json --out out
```

All three changes, in `firm-day-fifth`. No call was late.

| Commit | `enforced_ms` p50 | p99 | max | `cpu_ms` |
|---|---|---|---|---|
| eeeccb59 | 60, 62, 57 | 101, 104, 93 | 129, 119, 104 | 38.2, 40.9, 36.3 |
| f5f44d45 | 66, 67, 68 | 113, 138, 118 | 138, 174, 178 | 46.5, 46.5, 49.2 |

All three changes, in `firm-peak-fifth`:

| Commit | `enforced_ms` p99 | max | Late checks of 49,250 | `cpu_ms` |
|---|---|---|---|---|
| eeeccb59 | 443; 426; 342 | 14,131; 14,983; 13,697 | 137; 211; 87 | 205, 214, 211 |
| f5f44d45 | 1,209†; 472; 593 | 2,894†; 3,434; 11,829 | 810†; 284; 768 | 256†, 247, 250 |

Doors alone, in `firm-day-fifth`. The first run of acd2fb9f, which also had to generate the history, was stopped at 150 s without a report. The third runs had `--profile`.

| Commit | `enforced_ms` p50 | p99 | max | `cpu_ms` | kB received |
|---|---|---|---|---|---|
| acd2fb9f | none†, 64, 60 | none†, 112, 101 | none†, 141, 127 | none†, 48.3, 44.8 | none†, 59.6, 59.2 |
| c76a388b | 79†, 69, 65 | 149†, 119, 109 | 225†, 161, 141 | 53.6†, 48.4, 46.7 | 61.6†, 61.1, 61.0 |

Doors and version 4, in `firm-day-fifth` cut to 20 s and a history of 45,000. Each run has only ten revocations. Every promise held.

| Commit | `enforced_ms` p50 | p99 | max | `cpu_ms` | kB received |
|---|---|---|---|---|---|
| acd2fb9f | 62, 63, 62 | 116, 107, 105 | 136, 129, 127 | 16.7, 17.1, 17.0 | 20.9, 20.8, 20.7 |
| dc827fe4 | 68, 68, 69 | 129, 122, 133 | 169, 150, 160 | 17.5, 18.0, 18.1 | 20.1, 20.1, 20.1 |

[Earlier runs of 0.9.1](overload.md#the-runs-of-091), on a busier host, varied far more. `firm-day-fifth` had a p99 of 97, 291† and 290†. `firm-peak-fifth` had 539, 33,210† and 421, with 278, 32,564† and 307 late checks, and its second run broke P2.

## What each change costs

| Change | Processor | p50, ms | p99, ms | Method |
|---|---|---|---|---|
| All three | +22% | +7 | +17 | Medians of three runs |
| Doors and version 4 | +6% | +6 | +22 | Medians of three short runs |
| Doors | 0 to +4% | +5 | +8 | The two pairs of runs without a † |
| Version 4 | +2 to +6% | about +1 | about +14 | The second row less the third |
| The lab | about +15% | about +1 | none seen | The first row less the second |

The last two rows subtract figures of different VMs and lengths of run, so they are estimates. By them, the lab accounts for most of the added processor time, and the product for the added delay.

**`firm-peak-fifth` was not taken apart.** Its slowest enforcement fell in every run, but each run had more late calls than any run of 0.9.1 beside it. The machines' workers now have 28 cores and not 32, which may be the cause. The product is not cleared of it.

## Where the time goes

In the profiled runs, doors took the workers from 310 s to 324 s. Reading links grew by 4.8 s, and checking signatures by 1.6 s. Go's scheduler took a fifth of the time in both.

Version 4 was profiled only once, with 1,000 machines of 10,000 for 25 s, on eight cores that other work also filled. The workers used 30.3 s on acd2fb9f and 34.0 s on dc827fe4, and `enforced_ms` p50 was 116 and 171.
That shows which functions are large, and no small difference. The rows overlap.

| Work, in ms | acd2fb9f | dc827fe4 |
|---|---|---|
| Replaying blocks | 4,090 | 4,650 |
| Taking a denial, with its signature | 780 | 1,120 |
| Reading roster entries | 670 | 1,020 |
| The relay's repair loop | 730 | 1,040 |
| The doors' part of that loop | | 330 |
| Handling probes in the relay | 420 | 830 |
| `Extension.bytes` | 70 | 190 |
| Computing denials' IDs | 120 | 140 |
| Moving the denials to a new head | 80 | 70 |

## Wrong guesses

- **Repeated hashing and encoding** seemed the likely cost of version 4. A hold's ID is computed several times, and the extension is encoded for each block. But together they take 1% of the time, and `TwinOf` hashes nothing for a hold. No code was changed for so little.
- **Each head reviews every open denial.** That takes 0.2% at this rate of revocations. A backlog of thousands was not timed.

## What to try next

1. Run `firm-peak-fifth` on acd2fb9f against eeeccb59, and with no cores reserved. That tells whether the lab or the product makes more calls late.
2. Trace the 5 ms that came with doors. A depot now gets a denial by more ways, so a root may send its copies before it has served its own machines. Count the copies that each machine handles, and let a root skip a link that has brought the denial.
3. Time c76a388b against version 4 at full length, to check the estimate for p99.
4. Remember a link's depot, which `station.mate` and `Relay.children` read from the roster at each call. Run `doors.review` only when a report, a link or a head has changed. Each would save at most about 1%.

## The lab or the product?

**The four reserved cores do not explain the slower ordinary day.** Three builds ran `firm-day-fifth` in turn on one VM of 32 cores. In every round but the second of 0.9.1, the cores waited over 100 s for the hardware.
The newer build is the tree of 0157a4cb before it was rebased, with access rules, the one contact protocol and the lab's tracing. No call was late.

| Build | `enforced_ms` p50 | p99 | `cpu_ms` |
|---|---|---|---|
| 0.9.1, in its own lab | 72, 61, 63 | 206, 102, 107 | 43.7, 39.1, 40.2 |
| The newer, with 28 cores for the workers | 84, 79, 71 | 222, 159, 127 | 56.9, 54.5, 52.2 |
| The same with all 32 | 79, 74, 96 | 209, 158, 315 | 54.5, 53.0, 60.6 |

A machine uses about 35% more processor time than on 0.9.1, of which the estimate above gives 15 points to the lab. [Taken apart](where-the-time-goes.md), an ordinary sample waits 19 to 28 ms for a processor and
under 1 ms for anything that the protocol decides. So the product's share is processor time, which 250 machines to a core turn into delay.

**At the peak, the lab accounts for few late calls.** Two builds ran `firm-peak-fifth` alternately on another VM, whose cores waited 120 to 340 s in each run.

| Build | `enforced_ms` p99 | max | Late checks | `cpu_ms` |
|---|---|---|---|---|
| acd2fb9f: the newer lab, before doors | 590, 499 | 20,742; 14,950 | 301, 149 | 232, 227 |
| d4a072a6 | 560, 750 | 2,357; 2,140 | 256, 258 | 249, 255 |

0.9.1 had 87 to 211 in its own lab. So the 284 to 810 of f5f44d45 were mostly the product's, and the later changes have taken most of that back. Two runs on different VMs make this likely, and not certain.
