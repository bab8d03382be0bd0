# Figures of versions up to 0.5.0

These stood in the manual until denials changed what is measured. Their times run until the *sealed* revocation is stored.

## 40,000 machines on separate hosts

100 virtual hosts of 4 AMD EPYC cores hold 400 machines each, on real disks. Replicas have 4 cores each, and the signers 16 in all. The
round trip is 2 ms. Traffic between hosts goes through tunnels that use their cores, and the hosts' speed varies up to twofold.

```sh
meshlab run scenarios/steady.json --out steady --hosts 105 --listen :1900    # and `meshlab host` on each other host
```

| `steady.json`, three runs | Result | Aim |
|---|---|---|
| **Revocation** | 76 / **187** / 377, 77 / **191** / 408, 81 / **191** / 329 | p99 250, max 1,000 |
| First exchange after a join or rotation, p99 | 211, 214, 193 | 500 |
| Any update, p99; routine ones wait for a wave | 1,924, 1,923, 1,935 | |
| Replicas' CPU | 11.4 to 11.6 s | |
| etcd with TKA on the same hosts, one run (the method is in `bench/README.md` at commit eeeccb59) | 563 / 1,748 / 2,314, and 123 s of CPU | half its p99, a tenth of its CPU |

This section's runs are of commit 068465c, just before 0.2.0, and **have not been repeated on later versions**, whose routine waves come sooner. Clusters of this shape differ:
version 0.1.0 had a p99 of 105 to 107 on one, and 171 to 184 on another.

| One run each, on the same hosts | Result |
|---|---|
| `steady-wan.json` | revocation 146 / 333 / 802 (aim: p99 1,000) |
| `restart.json` | recovery 484 / 780 / 917 |
| `cold-storm.json` | recovery 1,834 / 3,799 / 5,095; the largest replica 129 MB |
| `failover.json` | revocation 97 / 655 / 834 |
| `split-view.json` | update 278 / 1,979 / 3,179 |
| `signer-removal.json` | update 637 / 2,150 / 2,626 |

## How cost grows

Single runs of version 0.1.0 on separate hosts. The first and second are `steady.json`, the third `tenfold.json` on 241 hosts of 8 cores.

| Machines | Revocation p99 | Replicas' CPU, cores | A replica's links | A replica's memory | A machine's heap |
|---|---|---|---|---|---|
| 4,000 | 24 | 0.10 | 37 | 48 MB | 0.9 MB |
| 40,000 | 85 | 0.13 | 218 | 144 MB | 1.5 MB |
| 400,000 | 2,560 outside the outage (aim: 1,000) | 0.61 | 3,822 | 1,060 MB | 11 MB |

**P6 is not shown to hold at 400,000.** In that run 449 of 245,360 exchanges took over 5 s or were refused, all while 44,000 machines
caught up. Recovery took at most 13 s (aim: 30 s). Later code (commit 5a74fef) has run only the first minute of that scenario, on the same shape of hosts.
One of about 113,000 exchanges took over 5 s, and none was refused. That run gave no figure for revocation or recovery.
[`journal/tenfold-on-hosts.md`](tenfold-on-hosts.md) has both.

## 40,000 machines on one host

```sh
go run ./cmd/meshlab run scenarios/steady.json --out steady
```

Here all machines check their signatures on the same 32 virtual cores, so the processor sets the figures.
[`journal/one-host-floor.md`](one-host-floor.md) has the profile and what was tried. The lab's own [turns](../docs/lab.md#what-is-real) and heap
favour the product. Disks are in memory, and a run needs about 96 GiB.

These are commit af02d79, on a shared AMD EPYC VM of the Zen 5 generation with 128 GiB. **Nearly every aim was missed.** That VM's speed varies by the hour, and near its capacity
a third less speed means several times the wait. The last column shows how far: there, the aims of all but `signer-removal.json` and `tenfold.json` were met.

| Scenario | Figure | ms, each run | Aim | 0.4.0, alternating with them | 0.3.0 when the VM was quick |
|---|---|---|---|---|---|
| `steady.json` | revocation p99 | 984, 931, 1,043 | 750: **missed** | 932, 960, 1,066 | 435, 539, 462 |
| | first exchange p99 | 274, 298, 427 | 1,000 | 392, 398, 358 | 122, 225, 135 |
| `steady-wan.json` | revocation p99 | 7,778, 7,746, 12,870\*, 6,672 | 1,500: **missed** | 12,771\*, 5,788 | 847, 920, 769 |
| | revocation max | 12,853, 10,330, 19,857\*, 10,338 | 3,000: **missed** | 19,464\*, 7,946 | 1,671, 1,413, 1,323 |
| `failover.json` | revocation max | 12,157, 10,707 | 3,000: **missed** | | 1,213, 1,144, 1,199 |
| `restart.json` | recovery max | 4,600, 5,038 | 3,000: **missed** | | 1,702, 1,790, 2,081 |
| `cold-storm.json`; replicas under 140 MB | recovery max | 9,576, 10,936 | 8,000: **missed** | | 5,202, 5,497, 5,018 |
| `split-view.json` | update max | 5,898, 5,767 | 5,000: **missed** | | 2,933, 2,933, 2,681 |
| `signer-removal.json` | update p99 | 16,777, 17,760†, 28,656\*†, 17,105 | 2,000: **missed** | 27,673\*†, 18,399† | 4,321, 4,078, 4,502 |
| `tenfold.json` | | not run: it needs more memory and cores than the host has | **missed** | | |

In runs marked \*, other work shared the VM. Two hours before these runs, it gave 0.4.0 a p99 of 1,653 and 1,390 ms in `steady-wan.json`, and 0.3.0 1,877 and 1,594.

**The runs marked † broke P6**, and no other promise. In the two that had the VM to themselves, one exchange of about 23,000 failed that check. In the one that was traced it took 5.7 s against the limit of 5,
and its machine had taken no head for 12 s. With the VM shared, 57 failed, and 43 on 0.4.0.

`signer-removal.json` starts 200 rotations at once, and every machine checks each one. Replaying blocks is 68% of its profile, and signatures alone 54%.

On a shared Zen 3 VM of the same size, with two versions run alternately:

| Scenario | Figure | Older | Its runs, ms | Newer | Its runs, ms |
|---|---|---|---|---|---|
| `steady.json` | revocation p99 | the baseline, commit 3285ad3 | 1,341, 1,114, 1,112 | 3ae5dac, just before 0.4.0 | 1,043, 1,030, 1,069 |
| | first exchange p99 | | 1,379, 739, 916 | | 322, 345, 292 |
| | any update, p99 | | 1,736, 1,651, 1,682 | | 1,604, 1,619, 1,618 |
| `cold-storm.json` | recovery max | 0.4.0 | 11,264, 10,478, 10,043 | 15256b4, early in 0.5.0 | 10,674, 11,190, 10,068 |

No promise broke in these runs, but **`cold-storm.json` failed all three times on 0.4.0, and once on the newer code**. The lab requires a transfer between two empty machines to flow by 2 s after the replicas are started, and it did not.
