# The figures that 0.6.0 is timed against

These were taken on the code from before writes left the event loop and revocations became denials, with the lab that can tell enforcing from storing.
The build is commit bafdc5f with four later commits that change only the lab:

```sh
git checkout bafdc5f && git cherry-pick f036f6a 17d4834 59e74f7 224deda
go build -o bin/ ./cmd/...
bin/meshlab run scenarios/steady.json --out steady
```

Each scenario ran **once**, on a VM with 32 AMD EPYC cores (Zen 3) and 125 GiB that ran nothing else. Its host had other tenants.
`smoke.json` had real disks, and the others had theirs in memory. At 40,000 machines the shared cores [set the figures](one-host-floor.md), and single runs vary widely.
`tenfold.json` was not run, since it does not fit one host. Times are in milliseconds, as p50 / p99 / max. A dash means no samples.

| Scenario | Broken | `enforced_ms` | Samples | Excluded | `last_payload_ms` | `revocation_ms` |
|---|---|---|---|---|---|---|
| `smoke` | none | 37 / 94 / 97 | 12,304 | 26 | 7 / 67 / 67 | 37 / 94 / 97 |
| `steady` | none | 405 / 975 / 1,398 | 1,199,743 | 0 | 209 / 664 / 664 | 405 / 975 / 1,398 |
| `steady-wan` | none | 2,232 / 7,639 / 10,191 | 4,798,738 | 96 | 1,153 / 7,180 / 7,209 | 2,232 / 7,639 / 10,191 |
| `failover` | none | 1,485 / 5,272 / 6,922 | 3,199,810 | 11 | 911 / 3,574 / 4,149 | 1,485 / 5,272 / 6,922 |
| `restart` | none | 843 / 4,665 / 8,118 | 1,599,394 | 0 | 566 / 3,975 / 3,975 | 843 / 17,269 / 18,612 |
| `cold-storm` | none | 344 / 1,814 / 3,113 | 83,436 | 76,554 | 465 / 1,707 / 1,707 | 344 / 1,814 / 3,113 |
| `cold-morning` | **P6** | 1,518 / 5,607 / 8,528 | 207,486 | 32,493 | 1,000 / 4,993 / 4,993 | 1,518 / 9,126 / 9,544 |
| `split-view` | none | 622 / 5,095 / 5,833 | 3,995,573 | 1 | 487 / 4,448 / 4,764 | 622 / 5,095 / 5,833 |
| `signer-removal` | **P6** | 9,527 / 26,608 / 37,323 | 778,213 | 7,028 | 5,386 / 16,073 / 16,073 | 9,527 / 26,608 / 37,323 |
| `wan` | none | 344 / 469 / 526 | 319,462 | 29 | 331 / 443 / 495 | 344 / 469 / 526 |
| `homes` | none | 337 / 2,599 / 3,234 | 178,578 | 4 | 318 / 1,191 / 1,444 | 337 / 2,599 / 3,234 |
| `evening` | none | 269 / 7,991 / 12,509 | 75,370 | 2,986 | 252 / 2,066 / 2,066 | 269 / 7,991 / 12,509 |
| `no-coordinator` | none | 749 / 8,651 / 18,579 | 238,070 | 0 | 716 / 4,809 / 7,811 | 746 / 19,137 / 19,284 |
| `bad-day` | **P6** | 454 / 32,932 / 35,127 | 580,464 | 313 | 446 / 32,948 / 32,965 | 454 / 32,932 / 36,209 |
| `thin-link` | **P2** | 130 / 147 / 147 | 1,999 | 209 | 204,866 / 204,997 / 204,997 | 130 / 147 / 147 |
| `wide` | **P6** | 1,633 / 11,223 / 13,173 | 1,751,586 | 45,843 | 445 / 8,159 / 11,182 | 1,633 / 16,310 / 20,922 |

`roster_complete_ms` equalled `recovery_ms` in every run, so they share a column.

| Scenario | `update_ms` | `ack_ms` | `first_exchange_ms` | `recovery_ms` | `replayed_share` | Replicas' CPU, s |
|---|---|---|---|---|---|---|
| `smoke` | 178 / 978 / 1,525 | 18 / 49 / 64 | 29 / 63 / 73 | 323 / 1,410 / 2,365 | 0.989 | 6.9 |
| `steady` | 647 / 1,583 / 2,245 | 17 / 131 / 164 | 35 / 276 / 383 | - | 1.000 | 9.3 |
| `steady-wan` | 2,757 / 8,315 / 11,239 | 351 / 1,283 / 1,535 | 1,709 / 2,734 / 3,154 | - | 1.000 | 27.6 |
| `failover` | 1,697 / 5,521 / 8,094 | 31 / 631 / 876 | 82 / 728 / 936 | 2,304 / 6,058 / 7,356 | 1.000 | 17.3 |
| `restart` | 1,184 / 18,629 / 20,546 | 43 / 16,466 / 16,810 | 75 / 16,490 / 16,826 | 2,243 / 4,252 / 4,526 | 1.000 | 11.0 |
| `cold-storm` | 525 / 1,923 / 4,792 | 19 / 3,785 / 3,785 | 34 / 4,018 / 4,018 | 8,634 / 9,699 / 9,888 | 1.000 | 10.8 |
| `cold-morning` | 1,347 / 8,970 / 9,544 | 42 / 6,873 / 6,873 | 170 / 6,992 / 6,992 | 2,189 / 11,608 / 17,072 | 0.989 | 13.2 |
| `split-view` | 866 / 4,968 / 5,837 | 29 / 189 / 521 | 55 / 1,054 / 1,090 | 168 / 984 / 1,161 | 1.000 | 18.4 |
| `signer-removal` | 9,159 / 26,722 / 38,207 | 49 / 4,510 / 23,675 | 142 / 6,341 / 23,691 | 4,608 / 26,444 / 28,492 | 0.941 | 21.4 |
| `wan` | 757 / 1,732 / 2,435 | 594 / 1,304 / 2,236 | 1,589 / 2,423 / 3,490 | - | 1.000 | 15.6 |
| `homes` | 654 / 2,750 / 3,416 | 544 / 1,477 / 1,592 | 1,414 / 2,767 / 3,226 | 824 / 854 / 855 | 1.000 | 14.6 |
| `evening` | 269 / 7,889 / 12,509 | 293 / 457 / 457 | - | 539 / 1,448 / 1,623 | 1.000 | 7.5 |
| `no-coordinator` | 747 / 19,120 / 19,284 | 386 / 18,629 / 19,087 | - | 771 / 1,024 / 1,030 | 1.000 | 10.9 |
| `bad-day` | 1,316 / 36,635 / 52,953 | 1,029 / 51,708 / 59,507 | 2,505 / 49,349 / 57,508 | 385 / 1,014 / 8,049 | 0.995 | 30.6 |
| `thin-link` | 130 / 147 / 147 | 317 / 317 / 317 | - | - | 1.000 | 81.4 |
| `wide` | 4,219 / 69,272 / 89,194 | 632 / 45,220 / 89,063 | 2,785 / 76,349 / 94,831 | 3,856 / 27,574 / 45,515 | 0.995 | 50.8 |

## The five that failed

Every run ended with a report. Only its summary was kept, so none of these failures was traced.

| Scenario | Checks broken | Also |
|---|---|---|
| `cold-morning` | P6: 16 of 35,008 | 5 of 6 transfers were flowing. |
| `signer-removal` | P6: 1 of 22,944 | |
| `bad-day` | P6: 531 of 16,110; the record: 6 | 134 of 140 transfers were flowing. |
| `thin-link` | P2: 1,009,134 of 1,013,223; the record: 368 | None of the 1,000 machines reached the final head. |
| `wide` | P6: 33,613 of 92,741; the record: 34 | 55 of 90 transfers were flowing. |

**`thin-link`'s short times are no result.** Its 1,999 samples are one revocation's worth, out of 1,045 revoked machines. Its `last_payload_ms` says what happened:
the transfers ran until the lab gave up. `evening` passed with only 22 of its 40 transfers flowing.
