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
