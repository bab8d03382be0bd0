# The runs of 0.10.0 on one host

No run broke P1 to P5 or P7, or accepted an intruder. **`firm-peak-fifth` and `firm-shift-fifth` still break P6, and most targets for speed are missed.**
The long waits behind frozen or dead roots are gone, but for one machine in `large-depots` and the slowest in `firm-shift-fifth`, which were not traced. The median revocation is slower than on 0.9.1.
[The last timing](#the-last-timing-against-091) comes last. Two more scenarios broke P6 earlier, and were not run again: `depots-reconnect` and `backlog-then-burst`.

## Method

```sh
go build -o bin/ ./cmd/meshlock ./cmd/meshlab && bin/meshlab run scenarios/NAME.json --out out
```

Each batch had a fresh VM with 32 AMD EPYC cores, which ran nothing else. Its host had other tenants. Histories were generated beforehand, and disks were in memory.
Every run is given, in order. Times are `enforced_ms`, in milliseconds. "Late" counts the checks of P6 that failed. "Wait" is how long the cores together waited for the hardware, and † marks over 100 s.

The earlier runs are of four commits. In order, they are d4a072a6, 0f0fd050, 70e51624 and b9655450. 0.9.1 is eeeccb59, in its own lab, which gives ordinary machines all 32 cores and not 28.

## Alternately with 0.9.1

| Scenario | Commit | p50 | p99 | max | Late | `cpu_ms` | Wait, s |
|---|---|---|---|---|---|---|---|
| `firm-day-fifth` | eeeccb59 | 59, 59, 59 | 95, 97, 97 | 107, 116, 110 | none | 37.9, 37.8, 38.2 | 2, 2, 2 |
| | 70e51624 | 71, 72, 71 | 122, 128, 123 | 188, 185, 244 | none | 49.8, 52.4, 49.4 | 25, 6, 5 |
| `firm-peak-fifth` | eeeccb59 | 82, 90, 81 | 371, 380, 331 | 15,450; 14,623; 13,951 | 193, 119, 200 | 204, 210, 202 | 5, 73, 3 |
| | 70e51624 | 109, 127†, 115 | 428, 503†, 486 | 1,154; 1,913†; 1,320 | 155, 278†, 104 | 243, 245†, 244 | 5, 138, 29 |

- **`firm-day-fifth` was to be no slower: missed,** by 12 ms at p50 and 26 ms at p99. First calls are quicker at p99: 689 to 707 ms, against 751 to 777. [The cost of 0.10.0](cost-of-0.10.md) takes an earlier commit apart.
- **`firm-peak-fifth` was to have a p99 of 300 ms, a max of 1 s and no late call: all missed.** The max fell to about a tenth. The counts of late calls overlap, out of about 49,250 checks.
- At the peak, 21,423 to 28,229 samples were left out because a machine was catching up, against about 14,000 on 0.9.1.
- A transfer had not begun at its revocation 1, 1 and 2 times on 0.9.1, and twice in the second run of 70e51624.

## Faults, one run each

The figures of 0.9.1 are single runs of another day, beside light work. So a small difference means little.

| Scenario | Commit | p50; p99; max | Late | Wait, s | 0.9.1 | Late | Target for p99; max |
|---|---|---|---|---|---|---|---|
| `power-cut` | d4a072a6 | 45; 65; 129 | none | 1 | 44; 63; 9,970 | 10 | 250; 1,000: met |
| `frozen-roots` | d4a072a6 | 57; 457; 552 | none | 2 | 173; 10,953; 15,049 | 563 | 250; 1,000: **p99 missed** |
| `depots-reconnect` | d4a072a6 | 42; 722; 7,598 | **3,879** of 109,591 | 26 | 32; 871; 4,022 | 2,643 | 500; 1,500: **missed** |
| | b9655450† | 52; 799; 12,419 | **4,705** | 520 | | | **Missed** |
| `large-depots` | d4a072a6 | 81; 627; 11,567 | none | 40 | 34; 435; 880 | none | No slower: **missed** |
| `restart-quarter` | 0f0fd050 | 49; 145; 242 | none | 5 | 38; 108; 174 | none | No slower: **missed** |
| `failover-quarter` | 0f0fd050 | 56; 239; 532 | none | 6 | 46; 191; 387 | none | No slower: **missed** |
| `signer-removal-quarter` | d4a072a6 | 54; 263; 418 | none | 12 | 54; 316; 428 | none | No slower: met |
| `cold-storm-quarter` | 0f0fd050 | 60; 353; 714 | none | 1 | 49; 432; 771 | none | No slower: met, but not at p50 |
| `split-view-quarter` | d4a072a6 | 71; 1,544; 1,938 | none | 3 | 58; 1,776; 2,071 | none | No slower: met, but not at p50 |
| `backlog-then-burst` | b9655450 | 308; 926; 1,000 | **191** of 12,740 | 13 | p99 9,232 | 1,169 | P2: met |

- In `frozen-roots`, the slowest machines waited about 500 ms for a shout.
- In `large-depots`, one machine got two denials only with their blocks, after 11.6 and 10.7 s, as the frozen relays woke. The next slowest revocation took 1,481 ms. This was not traced.
- In `depots-reconnect`, the late calls that the checker names were due just after [the depots returned](depots-that-return.md). Machines were locked out for 29,278 and 38,533 machine-seconds.
- `backlog-then-burst` lacks one transfer's sample. It was also to have no late call from 5 s after its load fits the line, which was not checked. Its figures for 0.9.1 are from [the runs of overload](overload.md#the-runs-of-091).

## With and without access rules

On b9655450, `firm-rules-fifth` ran alternately with the same file without `tags` and `change_rules`. That twin ran only twice.

| | p50 | p99 | max | `rules_ms` p50 | `rules_ms` p99 | Late, of about 30,500 | `cpu_ms` | Wait, s |
|---|---|---|---|---|---|---|---|---|
| With rules | 74, 73, 74 | 179, 169, 178 | 491, 491, 499 | 385, 422, 367 | 1,352; 1,391; 1,312 | **91, 56, 4** | 115, 112, 112 | 18, 2, 3 |
| Without | 74, 73 | 202, 202 | 308, 308 | | | **1, 1** | 115, 111 | 2, 2 |

- **Keeping P1 to P7 in three runs: missed.** P6 broke in each. The four late calls that were read in each run, and the twin's, were all exchanges after settling, due 11 to 13 s after the load stopped. Machines were locked out for 591, 388 and 32 machine-seconds, and for 8 and 7 in the twin. This was not traced.
- **`rules_ms` of 500 at p99: missed.**
- **`enforced_ms` no worse with rules: met at p50 and p99, and not at the max.** The two files draw different loads from one seed, so the tails may differ for that reason. With rules, the slowest machine waited for a shout.

## The latest runs

These are of 2a2ce398, 2ebeb812 and cfee9490, in that order, and all later than those above. Each batch alternated between two rows.
A scenario's first run generated its history during its own set-up. First calls are `exchange_ms`.

| Scenario | Commit | p50 | p99 | max | First calls, p99 | Late | `cpu_ms` | Wait, s |
|---|---|---|---|---|---|---|---|---|
| `firm-shift-fifth` | 2a2ce398 | 164, 153, 202† | 472; 635; 1,263† | 19,120; 18,661; 20,808† | 2,431; 2,402; 3,817† | **75, 68, 272†** of about 49,940 | 274, 276, 278† | 5, 2, 126 |
| `firm-peak-fifth` | 2a2ce398 | 105, 105, 149† | 430, 431, 753† | 1,773; 1,243; 2,094† | 2,294; 2,084; 3,217† | **26, 12, 148†** of about 49,250 | 236, 235, 246† | 3, 3, 210 |
| `firm-day-fifth` | eeeccb59 | 60, 65, 63 | 103, 108, 103 | 126, 137, 117 | 775, 764, 759 | none | 38.4, 42.9, 42.1 | 25, 23, 5 |
| | 2ebeb812 | 70, 74, 74 | 115, 132, 131 | 136, 197, 172 | 680, 694, 691 | none | 50.0, 52.8, 53.7 | 11, 24, 5 |
| `firm-tenfold`, 4,000 running | cfee9490 | 60 | 148 | 325 | 1,227 | none of 2,749 | 149 | 5 |
| `firm-rules-fifth` | cfee9490 | 77, 74, 72 | 234, 201, 161 | 486, 495, 487 | 783, 787, 764 | none of about 30,580 | 119, 113, 109 | 15, 14, 1 |

### The shift

**It was to have a p99 of 300 ms, a max of 1 s wired and 3 s mobile, first calls within 2 s at p99, and no late call: all missed.**

| | First run | Second | Third† |
|---|---|---|---|
| Wired machines: p99; max | 476; 3,766 | 654; 8,061 | 1,318; 8,167 |
| Handhelds: p99; max | 414; 19,120 | 534; 18,661 | 750; 20,808 |
| `gap_ms`: p99; max | 718; 809 | 1,142; 1,291 | 3,744; 5,255 |
| `rules_ms`: p50; p99 | 584; 1,766 | 658; 1,939 | 1,704; 8,438 |
| `first_exchange_ms`, p99 | 17,465 | 12,304 | 30,999 |
| Machine-seconds locked out | 559 | 540 | 1,872 |
| Samples left out for catching up | 19,662 | 17,641 | 27,869 |
| Samples missing from the record | 1 | 0 | 4 |

- **No call to the server that rotates failed, or took over 5 s, once it had rotated.** About 1,500 were due from then on in each run. It gets only about 70 calls a second here, so this says nothing of the full fleet.
- The slowest machine was a handheld in every run. Revocations from 35 to 40 s had a p99 of 4,350, 3,908 and 8,069† ms. Machines roam then, while the leader is dead and two traffic relays are frozen. This was not traced.
- In the first two runs, the late calls of the load were due in the first 5 s, as lagging machines start, and from 30 to 55 s, after 2,000 machines boot at 32 s. They went to many different machines. In the third run they went on until 85 s.
- The three missing samples that were read are transfers that had not begun at their revocations.

### The others

- **`firm-peak-fifth` still misses its p99, its max and "no late call".** Its quiet runs had 26 and 12 late calls, against 155 and 104 on 70e51624. The load's were due in the first 10 s and from 30 to 45 s.
  Machines were locked out for 147, 66 and 893† machine-seconds, and 19,432, 17,476 and 24,366† samples were left out.
- **`firm-day-fifth` is still slower than on 0.9.1,** by 11 ms at p50 and 28 ms at p99 between the medians, and uses a quarter more processor time. First calls are quicker, and so is `first_exchange_ms`: 1,210 to 1,347 ms at p99, against 2,365 to 3,215.
- **`firm-rules-fifth` now keeps P1 to P7 in three runs: met.** `rules_ms` had a p50 of 433, 418 and 372, and a p99 of 1,416, 1,355 and 1,311, so **500 at p99 is still missed.** `first_exchange_ms` had a p99 of 16.5 to 17.0 s, in a scenario that kills every replica for 15 s.
- **`firm-tenfold` ran only once,** for want of time, and kept every promise. The roster held all 400,000 machines and the history 3,000,000 updates, but a hundredth of the machines ran, with shared roster pages. So it does not test the targets for 400,000.
  **Its servers were ready 66 s after they were started,** against 19 to 26 s for the rosters of 40,000 in these batches. Generating the history took 253 s before that. The replicas' `max_rss_mb` was 581, and `first_exchange_ms` had a p99 of 10.9 s, with every replica dead for 10 s.

```sh
jq '.fleet.running = 4000 | .fleet.data_centre = 10 | .load.peer_exchanges_per_s = 20' scenarios/firm-tenfold.json > hundredth.json
```

## The last timing against 0.9.1

2af01473 and eeeccb59 ran alternately. The first two scenarios shared a VM and their waits. Only P6 was broken, and only at the peak.

| Scenario | Commit | p50 | p99 | max | First calls, p99 | Late | `cpu_ms` | Wait, s |
|---|---|---|---|---|---|---|---|---|
| `firm-day-fifth` | eeeccb59 | 59, 60, 60 | 97, 99, 97 | 113, 111, 109 | 773, 759, 762 | none | 38.2, 39.3, 38.3 | 18, 4, 17 |
| | 2af01473 | 66, 65, 64 | 116, 126, 107 | 154, 185, 133 | 691, 695, 699 | none | 48.9, 46.0, 45.3 | 27, 4, 40 |
| `failover-quarter` | eeeccb59 | 53, 47, 48 | 206, 184, 187 | 418, 372, 355 | 328, 213, 233 | none | 68.4, 63.8, 66.5 | |
| | 2af01473 | 47, 48, 57 | 205, 196, 237 | 424, 564, 619 | 299, 293, 389 | none | 66.8, 68.4, 73.0 | |
| `firm-peak-fifth` | eeeccb59 | 86, 82, 87 | 404, 396, 411 | 14,918; 13,181; 14,311 | 2,708; 2,236; 2,621 | **220, 153, 210** | 211, 202, 212 | 16, 2, 5 |
| | 2af01473 | 94, 97, 99 | 422, 424, 408 | 1,167; 1,224; 1,463 | 1,721; 2,038; 1,988 | **8, 11, 11** | 225, 232, 231 | 4, 5, 8 |

Each peak of 0.9.1 also lacked one or two samples. `firm-shift-fifth` and `depots-reconnect` were to follow, and there was no time for them.

## The release's comparison with 0.9.1

The manual of 0.10.0 had these, run alternately on 32 EPYC cores.

| Scenario | Version | `enforced_ms` p99 | max | Late | Processor time of a machine |
|---|---|---|---|---|---|
| `firm-day-fifth` | 0.10.0 | 116, 126, 107 | 154, 185, 133 | none | 49, 46, 45 |
| | 0.9.1 | 97, 99, 97 | 113, 111, 109 | none | 38, 39, 38 |
| `firm-peak-fifth` | 0.10.0 | 422, 424, 408 | 1,167; 1,224; 1,463 | 8, 11, 11 | 225, 232, 231 |
| | 0.9.1 | 404, 396, 411 | 14,918; 13,181; 14,311 | 220, 153, 210 | 211, 202, 212 |
| `failover-quarter` | 0.10.0 | 205, 196, 237 | 424, 564, 619 | none | 67, 68, 73 |
| | 0.9.1 | 206, 184, 187 | 418, 372, 355 | none | 68, 64, 67 |
