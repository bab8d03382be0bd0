# X3: random schedules break P6 when they share cores (open)

- **Found by:** random schedules 255427598 and 255427600, and reruns of those and of 255427590, three at a time on five cores.
- **Showed as:** up to 30 exchanges in a run that had not worked after 5 s, and up to 129 machine-seconds locked out.
- **Cause:** the machines waited for processor time. The lab's worker runs at a lower priority than the servers, and one run alone
  takes 2.1 to 2.7 cores in its busiest second. In the runs that failed, a payload in an established WireGuard session took up to 4 s on loopback.
  A first contact needs several such trips. Machines that no fault had touched were as late as the rest.
- **What made it worse:** in 255427600, clocks jump forward at 7.9 s. An agent takes that for a sleep, so it drops its peers and holds traffic
  while it asks what it has missed. At least six of the seven late exchanges had such a machine at one end, and were still waiting when its clock jumped.
- **Wrong guess:** slow disks (G6). While the disks were slow in the first failure, the median exchange took 1.3 s with a slow disk at either end, and 2.0 s without.

These runs had three cores and disks in memory:

| Schedule | Runs at a time | P6 broken, in each run | Slowest exchange, s |
|---|---|---|---|
| 255427590 | 1 | 0, 0 | 1.5, 1.6 |
| 255427598 | 1 | 0, 0 | 1.6, 2.5 |
| 255427600 | 1 | 0, 0 | 0.7, 1.6 |
| 255427600's bursts of joins, with 90 disks that hang for 10 s and no other event | 1 | 0 | 0.4 |
| 255427600 without its slow disks | 3 | 34, 11, 20 | 9.2, 6.3, 7.0 |

- **Fix:** none in the product or the checker. The lab's manual now asks for three cores for each run. The runs do not show how much of the delay
  under overload comes from the agents' own retries, which is the question of X4.
- **Test:** none that is deterministic. To see the failure, run three copies of 255427600 on three cores.
