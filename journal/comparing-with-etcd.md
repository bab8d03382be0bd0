# Giving etcd a fair run

The comparison is worthless if the other side is set up badly, and the first set-up was. Each row is one run of 40,000 machines at 3 updates
a second on one 32-core host. Other work on the host varied a lot between the rows, so they show a direction and not each change's share.

| Set-up | Revocation p50, p99 | Members' CPU |
|---|---|---|
| One `Put` for each update, in order; default garbage collection; load average 40 before the run | 4,278, 8,901 ms | 201 s |
| Waiting updates share a transaction; machines verify a batch in one call; `GOGC=400`; load average 84 | 554, 4,473 ms | 162 s |
| The same, with machines at a lower priority than members, as in the lab, and the run given priority over other work | 325, 1,169 ms | 208 s |

The first row measured the harness. TKA's log is a chain, so writes must keep their order. A member that is busy with 13,000 watchers
answers a write late, and with one write at a time the queue grew for the whole run: the receipt's median alone was 4.3 s.

conda-forge's etcd here was 3.4.16, built with Go 1.13. Using it would have flattered meshlock, so the members are 3.7.5 from its Go modules.

The aim was half of etcd's p99 at a tenth of its servers' CPU. On one host the CPU is 4% of etcd's, and the p99 is 1.4 times etcd's: a miss.
The servers' work is not the limit there. The machines' is, and a seal costs eight signatures where a TKA update costs one. That is the
price of a final log, and on one host all 40,000 machines pay it from the same 32 cores.

The same cost shows in replay. meshlock is 2.7 times as fast as TKA over a whole batch, since signatures are verified together and only
the last seal counts, and a third as fast one block at a time. Only the first figure meets the aim of twice, so the benchmark prints both.

On separate hosts the order is the other way round. With 100 hosts of 4 cores for the machines and 4 cores for each server, two runs gave
etcd a revocation p99 of 850 and 682 ms at 92 and 97 CPU-seconds. meshlock's five runs on those hosts gave 85 to 112 ms at 5.1 to 6.0, with
an fsync on each machine that etcd's clients do not make. Each etcd member averaged a quarter of its cores, and larger ones were not tried.

## Again, with proxies, a WAN and faults

All of the above is of an old version, and etcd had no proxies. [The benchmark's page](../bench/README.md#a-revocation-by-etcd) has the present method and every round's figures.
These are the medians of three rounds, with 5,000 machines on eight cores. Only `calm` was [later run with 10,000 machines on a quiet host](final-figures-on-one-host.md#against-etcd), and meshlock lost by as much.

| Target | meshlock | etcd, usual | etcd, two watches | Verdict |
|---|---|---|---|---|
| Half of etcd's p99 in calm | 181 | 96 | 231 | **Lost.** It is about twice etcd's. The medians were 77 and 43. |
| A tenth of its worst wait across a lossy WAN | 301 | 410 | 300 | **Missed.** The p99 was 243 against 219. |
| The same with a frozen leader | 179 | 10,126 | 786 | Met against the usual deployment. **Missed** against two watches, at a quarter. |
| The same with a frozen parent or proxy | 393 | 11,809 | 177 | Met against the usual deployment. **Lost** to two watches. |

The tails are noisy: etcd's p99 in calm was 96, 70 and 218. The medians are steady, and say the same.

On one host both systems are bound by their machines' processor time. A meshlock machine used 11 to 16 ms in a run, and a watcher 3 to 5, over a shorter time.
The watcher keeps no roster, checks no seal, and has no tunnel or second copy of its state. That is probably most of the loss. Crowding is not all of it: in one run with only 200 machines, the medians were 7 and 6 ms, but the p99 was 24 against 8.

**Choices made for etcd.**

- The watchers no longer use TKA. Its chain forces writes into one order, and a plain signature is cheaper.
- Proxies stand in each depot. In one run with 2,500 machines, direct watches had the same p99 in calm (59 against 61 ms), and 558 against 148 across the WAN. A central tier of proxies would send as many copies down each uplink, and was not built.
- gRPC pings no sooner than after 10 s of silence, and the proxy does not pass on requests for progress. So one watch waits 10 to 12 s behind anything frozen. Beating only that would prove little, so I added two watches, which is meshlock's own remedy.

**Two mistakes in my first runs of the faults,** whose figures are not in the table:

- The freeze began at a fixed time, and no revocation fell in the election. Two watches then showed a worst wait of 132 to 162 ms. The freeze now begins just before a revocation, for both systems.
- Machines with two watches dropped the frozen one after 11 s. Their worst wait was 1.4 to 2 s, which I put down to 5,000 handshakes on the shared host. With a keep-alive of a minute it is 0.2 s.
