# 400,000 machines on 241 hosts: one run that broke P6, and half of another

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

## Made ready for a second run

These changes rested on arithmetic, benchmarks and a fleet of 5,000.

**A lagging machine moved 20 MB to change 5,000 entries.** Those touch four pages in five, so it fetched 8.7 MB, and then wrote a snapshot of 10.8 MB. A host had 166 such machines and one disk.
Every other machine's fsync shares that disk, and a machine answers no caller while it waits for one. That could explain both the late revocations and the busy peer, and fits the 5 s that recovery took. It is a guess.

| 5,000 changes to 400,000 slots | On the link | On the disk | CPU of both ends |
|---|---|---|---|
| Pages that differ, and a snapshot | 8.7 MB | 10.8 MB | 24 ms, without TLS and the disk |
| Replaying the blocks; not built | about 2.4 MB | the same | about 200 ms, by the cost of 250 blocks |
| A checksum for each four slots, and the changes journalled; kept | 1.0 MB | about 0.2 MB | 30 ms, without TLS and the disk |

The first and last rows' link and CPU figures are from `BenchmarkCatchingUp` in `core/roster`, on a busy host. A checksum for each slot would send 1.6 MB up to save 0.4 MB down. One of two bytes would miss an
entry in 7% of such jumps. A miss costs only a second fetch by pages, since the root decides.

An empty machine still writes a whole snapshot, and so does any machine when its journal has grown. It does that on its one thread, so a relay's followers wait for it. Serving a roster was left
on that thread too: a request is one run of 128 pages, well under a millisecond, and at most 64 are waiting.

**The lab made the start worse than a fleet would.** It booted a host's 183 lagging machines 40 at a time on 8 cores, from files that had probably left the kernel's cache. Boots now leave half of the processors, and those files are read first.

**The cost of a run.** The history holds every machine's address, so it cannot be made without knowing the hosts. It can be made before they exist: `--late-hosts` lists them, and they are wanted only once the servers
are ready. Workers had been provisioned 64 at a time, though the time goes on each one's own disk, so 241 hosts took four rounds. Sharing one snapshot file among a host's machines would save most of the rest, and was left
because real disks are meant to be each machine's own.

## The second run, cut off after a minute

It ran at 5a74fef, on the same shape of hosts. The history took 217 s and the servers 99 s more, on 48 cores. Once the late hosts had arrived,
set-up took 51 s. But we had allowed three minutes for 241 hosts to start and get the programs, and they took five, all of it paid for. What was left of the
budget could not cover the whole run, so it was stopped about 65 s into the load, before the outage.

The workers' unfinished records were read in place, by a script and not by the checker. They held the exchanges of the first 46 to 63 s on each host.

| | First run | Second |
|---|---|---|
| Exchanges over 5 s, or refused | 449, all in the first 9 s | 1 of about 113,000, at 6.7 s; none refused |
| Revocation, recovery, P1 to P5 | above | not known: a record's table of heads is written last |

So the start is much better, and **P6 was still broken once.** That exchange was not examined, and the record is gone. Many hosts' slowest exchange took just over 2, 3 or
4 s, which looks like a lost packet and a retry each second. The network reported silent links to a few hosts a minute before the load, so it may be the cause. That is a guess.

A whole run needs about 300 core-hours, of which half goes on starting the hosts.
