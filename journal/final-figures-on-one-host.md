# The final figures of 0.9.0 on one host

## Against 0.8.0

0.8.0 (b6345513) and e2770407 ran in turn, the older first, on a VM of 32 AMD EPYC cores and 128 GiB that ran nothing else.
Each turn was `meshlab run` of `steady`, `wan` and `failover-quarter`, with that commit's own lab, the same scenario files, disks in memory and no warm-up.
Every run is below. Times are p50 / p99 / max in ms.

- The VM's host had other tenants. In the three rounds its processors waited 479, 486 and 357 s under 0.8.0, and 986, 457 and 160 s under 0.9.0, whose figures improve in that order.
- **0.9.0 has only two runs of `failover-quarter`.** The time allowed ended before the third began.
- In `steady`, 0.9.0's machines shared identical roster pages in memory, and 0.8.0's did not.
- 0.8.0 reports no `excess_ms`, syncs or receipts by kind. Its first revocation is taken from its report's timeline.
- The few commits of 0.9.0 that came after e2770407 were not timed against 0.8.0.

0.9.0 kept every promise in its eight runs. 0.8.0 broke P6 in 4 of 20,400 checks in its first `failover-quarter`, and kept all others.

### `steady`

| | 0.8.0, run 1 | 2 | 3 | 0.9.0, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| `enforced_ms` | 308/898/1635 | 356/1201/2793 | 319/984/2097 | 257/817/2519 | 209/660/1687 | 172/561/1326 |
| First revocation | 260/610/1336 | 319/901/1479 | 237/605/1107 | 249/707/1347 | 209/671/1206 | 169/508/829 |
| `revocation_ms` | 2439/6726/10207 | 3265/9216/14205 | 2609/6603/8503 | 6558/20103/27935 | 3721/9667/14868 | 2621/5825/7950 |
| `last_payload_ms` | 108/626/626 | 228/684/684 | 186/600/600 | 180/588/588 | 90/556/556 | 24/327/327 |
| First exchange | 1146/3056/3688 | 1098/4235/4420 | 1253/3146/3340 | 495/3926/5853 | 242/2613/2730 | 114/1638/1991 |
| Any exchange | 496/1901/2650 | 659/2601/3537 | 545/2247/3084 | 111/1605/3559 | 47/1188/2193 | 19/998/1469 |
| Receipts | 79/2103/2210 | 104/1687/1997 | 63/1883/2096 | 92/2263/2413 | 65/1275/1448 | 39/1174/1362 |
| of revocations | | | | 78/180/180 | 63/93/93 | 39/55/55 |
| of rotations | | | | 81/1232/1232 | 62/848/848 | 31/687/687 |
| of joins | | | | 742/2413/2413 | 196/1448/1448 | 108/1362/1362 |
| `replayed_share` | 0.0268 | 0.0214 | 0.0255 | 0.9999 | 1 | 1 |
| `machine.cpu_ms` | 26.6 | 24.8 | 26.1 | 22.0 | 22.5 | 22.5 |
| `machine.disk_kb` | 1437 | 1435 | 1436 | 3542 | 3544 | 3544 |
| `coordinator.cpu_s` | 15.3 | 16.0 | 15.2 | 19.7 | 16.1 | 15.1 |

On a flat network, here and in `failover-quarter`, `excess_ms` equals `enforced_ms`.

### `wan`

| | 0.8.0, run 1 | 2 | 3 | 0.9.0, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| `enforced_ms` | 88/213/295 | 93/215/335 | 96/284/385 | 70/235/580 | 65/115/172 | 62/105/151 |
| First revocation | 83/183/227 | 87/167/187 | 93/195/209 | 59/125/128 | 56/112/117 | 54/104/111 |
| `excess_ms` | | | | 11/177/525 | 7/56/109 | 6/42/83 |
| `revocation_ms` | 599/943/1575 | 725/1089/1175 | 633/1028/1240 | 2218/4817/5558 | 2218/4809/5534 | 2111/4727/5251 |
| `last_payload_ms` | 68/167/219 | 67/161/169 | 66/193/205 | 51/99/102 | 48/93/109 | 46/82/95 |
| First exchange | 1606/2435/3453 | 1734/2695/4194 | 1640/2544/3475 | 1615/2671/4088 | 1619/2400/3248 | 1482/2419/3373 |
| Any exchange | 762/1311/1992 | 786/1358/2024 | 799/1357/1935 | 478/1023/1967 | 466/992/2265 | 469/975/1844 |
| Receipts | 490/1194/2265 | 626/1357/2470 | 513/1283/2312 | 586/1141/2447 | 573/972/2363 | 452/878/2124 |
| of revocations | | | | 301/402/408 | 286/408/409 | 186/264/271 |
| of rotations | | | | 592/941/2447 | 576/871/2363 | 458/715/2124 |
| of joins | | | | 789/1217/1287 | 758/1002/1004 | 653/893/895 |
| `replayed_share` | 1 | 1 | 1 | 1 | 1 | 1 |
| `machine.cpu_ms` | 102.8 | 111.8 | 110.9 | 90.7 | 79.9 | 69.6 |
| `machine.disk_kb` | 480 | 480 | 480 | 795 | 795 | 799 |
| `coordinator.cpu_s` | 22.0 | 21.8 | 23.1 | 23.1 | 20.7 | 19.6 |

### `failover-quarter`

| | 0.8.0, run 1 | 2 | 3 | 0.9.0, run 1 | 2 |
|---|---|---|---|---|---|
| `enforced_ms` | 368/1188/3158 | 163/573/1618 | 115/492/880 | 61/265/422 | 49/194/454 |
| First revocation | 119/306/396 | 75/167/215 | 62/174/197 | 47/140/152 | 47/121/159 |
| `revocation_ms` | 1356/4985/7602 | 643/1726/3885 | 527/1413/2263 | 2204/4764/6365 | 2079/4510/6271 |
| `last_payload_ms` | 295/794/808 | 110/456/628 | 64/493/673 | 2/178/213 | 0/135/147 |
| First exchange | 2236/7176/8495 | 504/3324/3846 | 323/2059/2812 | 60/858/1087 | 44/557/638 |
| Any exchange | 1285/3727/5280 | 236/1484/2490 | 111/1067/1709 | 7/297/621 | 5/199/411 |
| `recovery_ms` | 972/3090/4338 | 347/701/723 | 332/570/577 | 2195/4440/4514 | 2241/4440/4788 |
| Receipts | 511/3781/6509 | 123/1567/3203 | 60/1194/2454 | 40/510/1075 | 29/249/651 |
| of revocations | | | | 44/102/653 | 32/88/651 |
| of rotations | | | | 34/510/721 | 23/249/625 |
| of joins | | | | 52/435/1075 | 34/247/417 |
| `replayed_share` | 0.4697 | 0.9945 | 1 | 1 | 1 |
| `machine.cpu_ms` | 77.8 | 88.2 | 86.4 | 64.1 | 62.6 |
| `machine.disk_kb` | 1595 | 1610 | 1612 | 3690 | 3691 |
| `coordinator.cpu_s` | 26.1 | 22.1 | 20.5 | 24.2 | 23.3 |

### What they show

- **Enforcement is quicker.** The median p99 fell from 984 to 660 in `steady`, from 215 to 115 in `wan`, and from 573 to 194 and 265 in `failover-quarter`. One `wan` run of 0.9.0 lay inside 0.8.0's range.
- **`steady` misses both of its targets:** twice the floor, which is about 200 by earlier runs of the floor, and a `machine.cpu_ms` of 16. Its machines do now replay nearly every update, where 0.8.0's replayed under 3%.
- **The sealed revocation arrives later.** Its p99 in `wan` went from 1.0 to 4.8 s, and one `steady` run took 20 s. The worst recovery in `failover-quarter` went from a median of 0.7 s to 4.5 and 4.8 s.
- A machine's disk figure is 1.7 to 2.5 times what it was. The servers' processor time is about the same.
- One run of `failover-quarter` had a receipt over the target of 1 s, at 1,075 ms.

## Against etcd

`fanout` ran `calm` with 10,000 machines and seeds 1 to 3 at 2e3d1f91, meshlock and then etcd in each round, on another such VM.

| | Seed 1 | 2 | 3 | A machine's processor, ms | The servers', s |
|---|---|---|---|---|---|
| meshlock | 43/92/130 | 40/83/108 | 45/153/268 | 16.5, 15.8, 15.5 | 8.4, 8.0, 8.2 |
| `etcd-proxy` | 27/44/60 | 27/46/81 | 30/128/161 | 3.7, 3.8, 3.9 | 2.5, 2.6, 2.7 |

**This is a loss.** The target was half of etcd's p99, and the median is twice it. meshlock kept every promise. Its processor time covers [a longer span](../bench/README.md#a-revocation-by-etcd) than etcd's.

## Not run

The WAN, both freezes and `etcd-twin` were not run with 10,000 machines.
`steady` was not timed against the first version, 3285ad3, for lack of time.
