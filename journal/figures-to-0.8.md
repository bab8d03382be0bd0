# Figures of 0.6.0 to 0.8.0

## What 0.8.0's fixes cost

0.7.0 and 0.8.0 (commits df9bc6c to a8914f4) ran alternately, on the seeds 70411 to 70413, on a VM with 32 AMD EPYC cores whose host had other tenants. 0.8.0 kept every promise. Times are the median (and range) of p99, in milliseconds.

| Scenario | `enforced_ms`, 0.7.0 | 0.8.0 | `revocation_ms`, 0.7.0 | 0.8.0 |
|---|---|---|---|---|
| `wan` | 191 (191-422) | 227 (226-253) | 1,063 (1,039-1,191) | 1,170 (1,128-1,221) |
| `failover-quarter` | 327 (326-348) | **489** (363-612) | 1,020 (958-1,059) | **1,397** (1,071-1,743) |
| `withhold-wan` | 172 (153-200) | 180 (158-181) | 2,572 (2,556-3,123) | **4,028** (2,984-4,108) |
| `revocations-in-outage` | 205 (157-230) | 224 (156-1,611) | 13,033 (12,911-13,525) | 12,894 (12,755-13,713) |
| `crash-in-mid-fill` | 163 (146-163) | 187 (166-275) | 6,480 (3,580-6,779) | 5,747 (3,588-6,451) |
| `signers-return`, where 0.7.0 broke P6 | 745 (702-826) | 459 (433-461) | 31,408 (29,737-36,733) | 29,475 (29,295-29,639) |

The rises have not been traced. In `backlog-then-burst`, on those seeds, commit b0a4234 kept P2 where 0.7.0 broke it, but **769 to 1,122 of 12,740 exchanges were late**, against about 2,200.

0.7.0 and commit 1ec88d0 ran three times each on the scenarios' own seeds, and every run kept every promise:

| Scenario | `enforced_ms`, 0.7.0 | 0.8.0 | `revocation_ms`, 0.7.0 | 0.8.0 |
|---|---|---|---|---|
| `signer-removal-quarter` | 402 (340-444) | 384 (383-388) | 1,544 (1,526-1,760) | 1,613 (1,584-1,831) |
| `restart-quarter` | 239 (224-243) | 237 (213-247) | 15,548 (15,507-15,712) | 15,385 (15,319-15,417) |
| `split-view-quarter` | 1,745 (1,681-1,956) | **2,648** (1,981-2,793) | 3,351 (2,820-3,826) | 3,674 (3,539-3,746) |
| `cold-storm-quarter` | 244 (188-249) | 201 (187-339) | 924 (711-1,186) | 724 (722-748) |
| `bad-day` | 243 (241-285) | 249 (229-268) | 7,770 (7,766-7,782) | 7,827 (7,754-8,241) |

The rise in `split-view-quarter` has not been traced, nor has one of `recovery_ms` in `cold-storm-quarter`, from 1,738 to 2,367. Under load these runs take from 1% less to 8% more processor time.

**Signers that start together** ask every machine for its head. With 9,000 of 10,000 machines running, all 12 vote 3.8 s after a restart and use 7 processor-seconds in all (one lab run with `kill_signers`, on 8 shared cores).

## On one host, with 0.6.0

```sh
go run ./cmd/meshlab run scenarios/steady.json --out steady
```

Each scenario ran once at commit 2be1eec, on a VM with 32 AMD EPYC cores (Zen 3) and 125 GiB whose host had other tenants. "Before" is
[one run](before-denials.md) of the code without denials, on such a VM at another hour. Times are in milliseconds.

| Scenario | Machines | `enforced_ms` p50 / p99 / max | Before, p99 | Aim | Promises broken | Before |
|---|---|---|---|---|---|---|
| `wan` | 4,000 | 85 / 182 / 664 | 469 | p99 160: **missed** | none | none |
| `bad-day` | 4,000 | 97 / 243 / 1,875 | 32,932 | p99 400; max 1,000: **missed** | none | P6 |
| `no-coordinator` | 4,000 | 124 / 220 / 322 | 8,651 | p99 1,000, max 1,500 | none | none |
| `homes` | 3,000 | 144 / 227 / 433 | 2,599 | max 750 | none | none |
| `evening` | 4,000 | 87 / 884 / 1,587 | 7,991 | max 2,000 | none | none |
| `thin-link` | 2,000 | 2,094 / 2,372 / 2,466 | most never | p99 1,500: **missed** | none | P2 |
| `steady` | 40,000 | 300 / 916 / 2,585 | 975 | p99 300: **missed** | none | none |
| `failover` | 40,000 | 458 / 1,820 / 13,410 | 5,272 | p99 500: **missed** | **P2 once, P6 in 2,032 of 20,400 checks** | none |
| `signer-removal` | 40,000 | 237 / 1,019 / 1,842 | 26,608 | p99 750: **missed** | **P6 in 2 of 22,944** | P6 in 1 |
| `cold-morning` | 40,000 | 554 / 1,998 / 14,901 | 5,607 | | **P6 in 4,375 of 35,004** | P6 in 16 |

| Scenario | `last_payload_ms` max | `revocation_ms` p99 | Before | `ack_ms` p99 | `recovery_ms` max | `replayed_share` | Replicas' CPU, s |
|---|---|---|---|---|---|---|---|
| `wan` | 145 | 1,093 | 469 | 1,238 | | 1.00 | 22.0 |
| `bad-day` | 211 | 7,844 | 32,932 | 4,037 | 8,045 | 1.00 | 45.1 |
| `no-coordinator` | 199 | 19,513 | 19,137 | 18,727 | 4,862 | 1.00 | 15.5 |
| `homes` | 199 | 1,696 | 2,599 | 2,111 | 1,178 | 1.00 | 12.1 |
| `evening` | 124 | 3,256 | 7,991 | 458 | 1,919 | 1.00 | 10.1 |
| `thin-link` | 2,402 | 9,069 | most never | 34,701 | | 1.00 | 26.3 |
| `steady` | 1,460 | 6,316 | 975 | 1,425 | | 0.03 | 15.3 |
| `failover` | 1,337 | 44,138 | 5,272 | 8,266 | 49,218 | 0.04 | 34.0 |
| `signer-removal` | 401 | 20,283 | 26,608 | 3,209 | 23,495 | 0.05 | 24.1 |
| `cold-morning` | 931 | 29,770 | 9,126 | 7,291 | 38,207 | 0.08 | 28.0 |

**40,000 machines no longer fit this host.** They check their signatures on the same 32 cores, and a denial adds about 140 µs for each. Sealed blocks then queue, machines
fall behind, and the limits of 5 s and 60 s break. No run let in a wrong key. A quicker host of the same size passed `failover`
once, with a p99 of 786 ms. The lab's own [turns](../docs/lab.md#what-is-real) and heap favour the product.

`steady-wan`, `restart`, `cold-storm`, `split-view`, `wide` and `tenfold` have no full-size run on 0.6.0 or later.
[The journal](figures-to-0.5.md) has those figures for earlier versions, and the comparison with etcd.

## On separate hosts, with 0.7.0

These are of 0.7.0, and [lab.md](../docs/lab.md) says how to run them. Each host was a VM with four cores, which ran 400 machines at most, or 1,200 in `rush-small`. Times are in milliseconds.
"Late" counts the exchanges that broke P6. No run broke P1, P3, P4 or P5.

40,000 machines on 100 hosts, one run each, at commits 84dd7d2 (the first three) and 63d7b24:

| Scenario | `enforced_ms` p50 / p99 / max | Late | 0.6.0 on the same hosts |
|---|---|---|---|
| `steady` | 52 / 222 / 696 | none | |
| `failover` | 63 / 390 / 1,090 | none | |
| `shift-change` | 934 / 3,787 / 14,762 | **5** of 49,415 | p99 7,274; 1,151 late |
| `cold-morning` | 74 / 345 / 994 | **1** of 35,008 | |
| `rush-hour` | 79 / 463 / 2,828 | **40,515** of 77,314 | 58% late in a run of 12 s |
| The same at twice the calls, with a leader killed and 10,000 machines rebooted | 90 / 586 / 4,997 | **103,369** of 147,318 | |

Earlier runs of this version gave 5,001 and 8 late for `shift-change`, 2 late for `cold-morning`, and 36,026 for `rush-hour`, whose busiest callee's host [is full](rush.md).

Smaller fleets on 10 hosts, with the seeds 211, 212 and 213, at commit 4c81681 (the last run at 63d7b24):

| Scenario | `enforced_ms` p99 | Late | 0.6.0, late |
|---|---|---|---|
| `wan` | 178, 162, 177 | none | |
| `bad-day` | 204, 232, 227 | none | |
| `no-coordinator` | 261, 307, 205 | none | |
| `homes` | 209, 241, 236 | none | |
| `evening` | 1,192, 577, 806 | none | |
| `withhold-wan` | 170, 177, 174 | none | |
| `crash-in-mid-fill` | 141, 124, 115 | none | |
| `cut-in-mid-fill` | no revocations | none | |
| `revocations-in-outage` | 489, 461, 486 | **1, 0, 1** of 940 | 337 |
| `full-uplink` | 2,789, 2,333, 2,904 | **114, 1,006, 159** of 7,600 | 1,911, 2,429 |
| `rush-small` | 3,840, 17,449, 2,400 | **49,292, 44,873, 42,077** of 75,800 | 65,628 |
| `thin-link` | 7,627, 7,844, 7,070 | **about 300 of 1,590, and P2 broke** | 40, and P2 broke |

The lab splits a depot's bandwidth among its hosts, so in `thin-link` a root had 0.1 Mbit/s. Its block then takes over 20 s, dozens of machines
fetch it too, and none finishes. On one host the same seeds keep every promise, with a p99 of 2,648 to 7,254 when all three run at once.
