# The runs of 0.10.0 on one host

No run broke P1 to P5 or P7, or accepted an intruder. **Four scenarios broke P6, and most targets for speed are missed.**
The long waits behind frozen or dead roots are gone, but for one machine in `large-depots`. The median revocation is slower than on 0.9.1.

## Method

```sh
go build -o bin/ ./cmd/meshlock ./cmd/meshlab && bin/meshlab run scenarios/NAME.json --out out
```

Each batch had a fresh VM with 32 AMD EPYC cores, which ran nothing else. Its host had other tenants. Histories were generated beforehand, and disks were in memory.
Every run is given, in order. Times are `enforced_ms`, in milliseconds. "Late" counts the checks of P6 that failed. "Wait" is how long the cores together waited for the hardware, and † marks over 100 s.

All four commits are shortly before the release. In order, they are d4a072a6, 0f0fd050, 70e51624 and b9655450. 0.9.1 is eeeccb59, in its own lab, which gives ordinary machines all 32 cores and not 28.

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
