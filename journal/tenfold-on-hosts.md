# 400,000 machines on 241 hosts: one run, which broke P6

`tenfold.json` ran once, at 7ddc765, on 241 virtual hosts of 8 cores and 32 GiB. Each held 1,660 machines with their own 10.8 MB rosters
and real disks. P1 to P5 held, and every machine ended at the head. **P6 broke in 449 of 245,360 exchanges, and no later run shows that fixed.**

| | p50 | p99 | max |
|---|---|---|---|
| Revocation outside the outage (aim: p99 of 1 s) | 125 ms | 2,560 ms | 5,243 ms |
| The same without the first 20 s, and the 5 s after the outage | 113 ms | 338 ms | 1,362 ms |
| Recovery of the 44,000 that lagged (aim: 30 s) | 5.2 s | 10.4 s | 13.2 s |
| Recovery after all replicas were killed | 3.8 s | 4.5 s | 5.0 s |

The second row is from a script over the same record, which gave 2,558 ms for the first row's p99.

**The late exchanges** were all due in the first 9 s, while lagging machines fetched rosters. Of 452 that took over 5 s, 416 went to one
busy peer, which was itself at the head, and 367 had no lagging end. My guess is that its lagging callers pulled their rosters from it
over their contacts, up to 64 at a time, and that its other callers waited behind those. Nothing was profiled, so its host's crowding is
not ruled out. With 40,000 machines and the same rates and lags, no exchange took over 0.4 s. The first thing to try is for a machine that is
far behind to prefer its tree to a contact.

Five exchanges count as refusals. The dialler lagged, its peer's credential was newer than its roster, and a contact's 4 s ran out
before the roster came. It then reported "not the current credential", where it was only behind. Each worked within 7.5 s.

Both guesses were acted on afterwards. A machine that is far behind now leaves its roster to a source that can serve it, and a contact
waits while verified pages arrive. Only small tests cover that: the run has not been repeated.

**The revocation miss** is 14 of 111 revocations. Ten fell in the first 7 s, when each host was loading and fetching 180 rosters. Four fell in the 3.4 s
after the replicas were started again, which the lab does not count as outage. At this size the first receipt came about 2.3 s after such a start in a
rehearsal, against 0.3 s at 40,000; where that time goes was not profiled.

**The lab's own costs.** The history took 137 s on 8 cores and is 5 GB. Set-up then took 84 s. The check took 5 minutes, mostly on one core. The
likely cause, a search upward from height 0 for machines that began empty, now goes downward; it was not timed again.
