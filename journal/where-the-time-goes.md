# Where the time goes

## The question that needs separate hosts

One host of 32 cores runs a fifth of the fleet, with 250 machines to a core. It cannot say how long a revocation takes with all 40,000
running, whether `firm-peak` ends at that size, or what the slowest revocations and calls wait for when 300 depots call on six relays and one data centre.
40,000 rosters need about 560 GiB, so the smallest cluster that answers this is 28 hosts of 8 cores and 32 GiB.

## Method

The machines ran on those 28 virtual hosts. Each replica and each signer had a host of 2 cores, so that each signer had its own delay. Disks were in memory, and the hosts' clocks agreed within 2 to 7 ms.
The hosts shared their hardware with other tenants, who took between 3 and 19% of the cores' time, and up to a third of the worst host's. **That lengthens the tails, so compare only runs with a like share.**
Each figure is of one run, in milliseconds. `firm-flood` and the first three runs of `firm-peak` had `--profile`.

```sh
meshlab run scenarios/firm-day.json --out day --hosts 43 --listen :1900    # writes day/time.md
```

Each machine records from whom a denial first came, what the line did to it, and when it was verified, passed on, enforced and stored. The checker follows each sample
back to the signer, so the parts add up to the sample. [The report](../internal/lab/report/time.go) defines them.

**The limit** is the one-way delay that the scenario puts between each sample's signer and its machine. It leaves out three things:

| Also unavoidable | Adds |
|---|---|
| Nine depots in ten are behind NAT, so the denial goes into a relay's site and out again | 8 ms |
| [Signing, three or four hops, and verifying](roofline.md), on cores of their own | 1.5 ms |
| In the lab alone, 179 machines share a core, and each needs at least 55 µs | 5 ms for the mean machine, and 10 for the last |

A first call's limit is two round trips: WireGuard's handshake, and the payload with its reply.

## The first table: before the new contact protocol

This is commit 271bb7ed with the lab's two repairs below. Other tenants took about 4%. `firm-day` kept every promise. `firm-peak` ended, for the first time at this size, and broke P6 in 16,063 of 230,030 checks.

| Phase of a revocation | `firm-day`: half | 90% | 99% | last | `firm-peak`: half | 90% | 99% | last |
|---|---|---|---|---|---|---|---|---|
| **The limit** | **30** | **45** | **51** | **54** | **29** | **46** | **53** | **54** |
| Signed and first sent | 2 | 4 | 8 | 8 | 5 | 35 | 35 | 35 |
| Reached the depot | 48 | 66 | 80 | 142 | 64 | 126 | 199 | 452 |
| Reached the machine | 64 | 100 | 177 | 518 | 101 | 245 | 503 | 10,478 |
| Verified | 64 | 100 | 177 | 561 | 101 | 246 | 508 | 10,478 |
| Tunnel closed | 64 | 100 | 177 | 561 | 101 | 247 | 520 | 10,478 |
| **On disk (`enforced_ms`)** | **66** | **104** | **183** | **577** | **105** | **258** | **570** | **10,478** |
| Sealed | 178 | 206 | 226 | 226 | 219 | 326 | 519 | 544 |
| Sealed head stored | 2,286 | 3,967 | 4,543 | 5,079 | 2,327 | 4,370 | 8,815 | 22,626 |

| Mean time spent on | `firm-day`: first 90% | last 1% | `firm-peak`: first 90% | last 1% |
|---|---|---|---|---|
| The network's delay | 35.5 | 43.2 | 35.0 | 37.5 |
| The order, approvals and signing | 2.4 | 2.6 | 8.2 | 19.4 |
| Computing | 0.3 | 2.0 | 0.7 | 25.5 |
| Sending | 4.9 | 18.8 | 10.2 | 26.3 |
| Disk, with its hand-overs between threads | 1.7 | 12.1 | 3.5 | 101.8 |
| Waiting for a processor | 10.7 | 124.2 | 30.7 | 409.6 |
| Waiting for the depot's line | 0.2 | 0.3 | 0.7 | 0.8 |
| Waiting for a lost packet | 0.0 | 0.0 | 0.0 | 0.0 |
| Waiting in the hosts' real sockets and network | 6.7 | 41.5 | 15.7 | 122.8 |
| Waiting for a repair, a shout, a replica or the block | 0.0 | 4.9 | 7.5 | 221.1 |

| First calls | `firm-day`: typical | slowest 1% | `firm-peak`: typical | slowest 1% |
|---|---|---|---|---|
| The limit | 135 | 296 | 121 | 283 |
| Contact made | 138 | 1,163 | 269 | 8,512 |
| Reply back | 268 | 1,459 | 521 | no reply in 10 s |

**Why the last ones were last.**

- In calm, a slower machine: for over 95% of the last 1% of revocations, other tenants were taking more than a tenth of a host on the path.
- At the peak, the last 1% waited for the hosts' cores, of which the replay of blocks took a fifth. The very last were orphans of the power cut, whom no shout reached.
- The slowest calls in calm had an end without UDP, 97 times in 100.
- Late calls at the peak waited for the six relays, whose single loops were full from the first second. In the first run, three quarters of one relay's loop went on each call's handshake and
  signatures, and a sixth on judging every circuit again at each denial. No uplink was full.

## What was changed

| Change | Measured alone |
|---|---|
| **Lab:** across hosts, a neighbour behind NAT saw the host's address. So parents took it for a stranger, and 85% of denials went down links instead of by datagram. | `firm-day` p50 88 to 66, and p99 407 to 183. The first cluster was also more crowded, so that overstates the gain. |
| **Lab:** a machine's turn lasted while work was being posted, so a relay that was always called never handled its links or its disk. Busy machines now take no turns. | One relay stored a denial after 43 s, and broke P2. No later run did. This may be why `firm-peak` did not end on 0.9.1. |
| One contact protocol, with the relays' cryptography off their loop (commit b54e178b, which has other changes too) | `firm-peak`: 16,063 late checks to 171, and `enforced_ms` p99 570 to 408. `firm-day`: calls' p99 1,459 to 1,037. |
| A door shouts a denial unless a root has | 900 machines on one busy host, of which half lose power: the slowest took 5,493 ms before and 641 after, in one run each. With the next change, `firm-peak`'s slowest went from 19,890 to 4,772, and was no longer an orphan. |
| A root shouts to the depot as the roster now has it | A root that had just caught up kept its old list for 20 to 40 s, and so missed the same five machines of one depot in every shout. |

**The orphans.** Two rules each left a denial to the other. A door did not shout once it was a head, or had a parent again, and a new head of a high rank did not shout for 3 s.
About 5 s after a power cut, every door of a depot could be in one of those states while dozens of machines still had no parent.
Doors now plan the root's shout too, later and at random, and the root's shout calls that off. In a run of denials they stand down, since a root then shouts only some.

## The second table: commit 70e51624

**Other tenants took 17% of the cores' time in `firm-day` and 13% in `firm-peak`,** three to four times as much as in the first table. Both runs failed.
`firm-day` broke P6 in 7 of 30,054 checks. `firm-peak` broke P6 in 2,115 of 230,461, and P2 twice.

| Phase of a revocation | `firm-day`: half | 90% | 99% | last | `firm-peak`: half | 90% | 99% | last |
|---|---|---|---|---|---|---|---|---|
| **The limit** | **30** | **45** | **51** | **54** | **29** | **46** | **53** | **54** |
| Signed and first sent | 5 | 14 | 50 | 50 | 6 | 59 | 59 | 59 |
| Reached the depot | 54 | 76 | 119 | 311 | 67 | 132 | 211 | 454 |
| Reached the machine | 77 | 148 | 382 | 2,839 | 116 | 311 | 1,088 | 8,303 |
| Verified | 77 | 148 | 383 | 2,839 | 116 | 312 | 1,094 | 8,335 |
| Tunnel closed | 77 | 149 | 383 | 2,839 | 116 | 314 | 1,128 | 8,335 |
| **On disk (`enforced_ms`)** | **80** | **153** | **397** | **3,058** | **120** | **332** | **1,237** | **8,430** |
| Sealed | 210 | 256 | 400 | 400 | 226 | 331 | 458 | 482 |
| Sealed head stored | 2,302 | 4,037 | 4,723 | 12,247 | 2,429 | 4,866 | 20,103 | 58,524 |

| Mean time spent on | `firm-day`: first 90% | last 1% | `firm-peak`: first 90% | last 1% |
|---|---|---|---|---|
| The network's delay | 36.2 | 36.4 | 35.9 | 36.4 |
| The order, approvals and signing | 7.4 | 6.6 | 12.1 | 33.4 |
| Computing | 0.4 | 1.8 | 0.7 | 35.6 |
| Sending | 6.0 | 68.4 | 12.8 | 49.2 |
| Disk, with its hand-overs between threads | 2.1 | 32.4 | 4.4 | 125.1 |
| Waiting for a processor | 17.3 | 290.6 | 38.4 | 792.1 |
| Waiting for the depot's line | 0.2 | 0.5 | 0.9 | 5.4 |
| Waiting for a lost packet | 0.0 | 0.0 | 0.0 | 0.0 |
| Waiting in the hosts' real sockets and network | 8.7 | 116.9 | 19.4 | 260.2 |
| Waiting for a repair, a shout, a replica or the block | 0.2 | 19.0 | 5.9 | 1,004.5 |

| First calls | `firm-day`: typical | slowest 1% | `firm-peak`: typical | slowest 1% |
|---|---|---|---|---|
| The limit | 135 | 296 | 120 | 283 |
| Contact made | 155 | 880 | 220 | 2,918 |
| Reply back | 298 | 1,250 | 417 | 4,329 |

**Why the last ones were last.**

- In calm, a slower machine. Other tenants were slowing a host for over 99% of the last 0.1% of revocations. The six slowest calls all had an end in depots 42 to 45, at about the same time.
- At the peak, a third of the last 1% came by a shout, and most of the rest waited on slowed hosts. The six slowest were due between 60 and 78 s, when no fault was in force.
- **One large depot's line stayed full.** Depot 1, with 1,150 machines, had a queue of over 100 ms for 56 s between 11 and 102 s, and two of its machines took over 60 s to recover from the power cut.
  Its host had lost 22% of its time. In the two runs before, no line was full for over 18 s. [A later run](#the-commit-or-the-hosts) found rings filling it.

### The runs so far with the lab repaired

| Scenario | Commit | Other tenants | `enforced_ms` p50 | p99 | max | First calls, p99 | Late checks |
|---|---|---|---|---|---|---|---|
| `firm-day` | 271bb7ed | 4% | 66 | 183 | 577 | 1,459 | none |
| | b54e178b | 9% | 69 | 181 | 363 | 1,037 | none |
| | 70e51624 | 17% | 80 | 397 | 3,058 | 1,250 | 7 |
| `firm-peak` | 271bb7ed | 4% | 105 | 570 | 10,478 | over 10,000 | 16,063 |
| | b54e178b | 6% | 94 | 408 | 19,890 | 1,887 | 171 |
| | d4a072a6 | 8% | 98 | 477 | 4,772 | 2,367 | 793 |
| | 70e51624 | 13% | 120 | 1,237 | 8,430 | 4,329 | 2,115, and P2 twice |
| `firm-rules` | b54e178b | 7% | 70 | 215 | 652 | 887 | none |
| | 70e51624 | 18% | 82 | 314 | 842 | 1,066 | none |

Every run of `firm-peak` also lacks samples, since 2 to 18 transfers had not begun at their revocation. A change of rules took 1,658 and 1,701 ms at p99.
Late calls rose with the other tenants' share and with the commit, so these runs cannot say which is the cause.

## The commit, or the hosts?

Those three runs of `firm-peak` were on three sets of hosts. Did the permits for the uplink (7f3146e6) make the calls late, or did the other tenants? And what filled depot 1's line?
Only runs in turn on one set of hosts can tell. A fifth of the fleet has no depot of that size, so this needs 43 hosts again.

These are all the runs on a fourth set, in order. b54e178b has no permits. b9655450 has them, but a page needs one only while its depot downloads.
After the third run, five of the most crowded hosts were swapped for new ones. That did not last: two runs later another host was as bad.

| Scenario | Commit | Other tenants | Of the worst host | `enforced_ms` p50 | p99 | max | First calls, p99 | Late checks | Breaches of P2 | Longest full downlink, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `firm-peak` | b54e178b | 16% | 74% | 119 | 34,046 | 123,601 | no reply | 13,478 | 1,179,715 | 17, depot 1 |
| | b9655450 | 17% | 73% | 110 | 19,350 | 100,336 | no reply | 8,953 | 928,877 | 9, depot 17 |
| | 70e51624, counting bytes | 13% | 57% | 114 | 6,079 | 69,206 | no reply | 5,164 | 265,188 | 20, depot 1 |
| | b54e178b | 12% | 46% | 108 | 550 | 5,575 | 2,533 | 588 | none | 0.4, depot 0 |
| | b9655450 | 14% | 68% | 119 | 16,196 | 94,372 | no reply | 9,957 | 619,153 | 31, depot 38 |
| | b54e178b | 13% | 68% | 126 | 30,573 | 117,506 | no reply | 24,154 | 1,045,396 | 36, depot 11 |
| `firm-day` | b9655450 | 14% | 61% | 73 | 285 | 744 | 1,088 | none | none | none |

`firm-day` passed. Every run of `firm-peak` failed, and had 5 to 20 gaps in its record; those listed were transfers that had not begun. None broke P1, P3, P4, P5 or P7, and every machine ended at the head.
A line is full for the pulses in which any process's part of it has a queue of over 100 ms. By that count the earlier three runs had 9, 26 and 41 s, where the section above says 56 for the last.

**What they show.**

- **The hosts alone can cause all that was seen.** Without permits, one commit had from 171 to 24,154 late checks, broke P2, and filled a line for 36 s.
- **The worst host matters more than the mean.** In the earlier three runs it lost 29, 24 and 41%. Each run in which it lost over half broke P2 hundreds of thousands of times.
  Calls with an end on such a host were 6 to 12% of the load, and 49 to 93% of those that took over 5 s.
- Among calls with neither end on a host that lost 30%, those over 5 s were 0.44, 0.45 and 6.7% on b54e178b, 0.35 and 0.49% on b9655450, and 0.33% on 70e51624. These include calls that P6 excuses. The 6.7% is not traced.

**What they do not show.** The hosts changed from one run to the next by more than the commits can differ, so a smaller cost or gain of the permits would be hidden.
b9655450 never had a run on quiet hosts, so nothing shows that it keeps P2 at this peak. Nor do the runs say whether a real fleet, with a processor for each machine, would fall behind in this way.

**Rings filled depot 1's line.** A throwaway build of 70e51624 counted what came down the four largest depots' lines. Depot 1's carries 12.5 MB in 10 s.

| MB in the 10 s from | 0 s | 10 s | 20 s | 30 s | 40 s | 50 s | 60 s |
|---|---|---|---|---|---|---|---|
| All | 7.8 | 11.9 | 9.9 | 7.8 | 4.4 | 2.9 | 3.4 |
| `SignedRing` from relays | 1.8 | 3.7 | 4.9 | 2.8 | 1.1 | 0.2 | 0.4 |
| `DatagramRing` from relays | 2.0 | 1.9 | 1.1 | 1.6 | 0.7 | 0.5 | 0.6 |
| WireGuard's data packets | 1.0 | 1.8 | 1.1 | 1.1 | 0.6 | 0.5 | 0.5 |
| All streams from replicas | 0.4 | 0.4 | 0.1 | 0.1 | 0.3 | 0.1 | 0.1 |

Rings, of about 700 bytes each, were 53% of the bytes between 10 and 30 s, and blocks and pages were a small part. The load is steady, so the likely cause is that calls to slow machines are rung again and again.
That is inferred, and this is not the run that first showed the full line.
The lab also splits a line among the processes that hold the depot, by their machines. In that first run the longest queues, of up to 515 ms, were on a part with 68 machines and 0.6 Mbit/s. The large parts stayed under 180 ms.

## What stands in the way of twice the limit

Twice the limit is 60 ms at the median and 102 at p99. The best calm runs had 66 and 181.

| In the way | Measurement |
|---|---|
| The lab's shared cores | In the first table's calm run, waiting for a processor and for the hosts' sockets was 17 ms of an ordinary sample's 62, and 166 of the slowest 1%'s 249. The denial reached the depots by 80 ms at p99. |
| A machine's work for one denial, which that wait multiplies by 179 | About 200 µs in a profile of the peak. The signature takes 45, and the lab's own memory disk up to 30. The rest is spread over decoding, the gate, two stored copies and sending on. |
| The detour through a relay | The network's delay is 35.5 ms of an ordinary sample, against 29 for the direct path. |
| A depot whose tree is broken waits for a shout | 0.25 to 0.8 s. |
| Some orphans still get no shout | On d4a072a6, up to 15 machines of a large depot missed one denial for over 2 s, 7 s after the power cut. They may have linked to the root between its datagram and its shout, which leaves out those with links. |

## Where it breaks

`firm-flood` is `firm-day` with 20 revocations a second for 30 s, on the first table's commit. The signers' tickets run out, so later revocations carry several approvals.

| | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Reached the depot | 162 | 1,430 | 4,735 | 13,312 |
| `enforced_ms` | 1,868 | 14,516 | 35,357 | 55,738 |
| Sealed | 10,322 | 17,318 | 19,726 | 19,874 |

It broke P2 in 860,560 of 23 million checks, and P6 in 4,445 of 15,612. P1 and P3 held, and every machine ended at the head.

- The hosts' cores were full, and 42% of their time went on signatures. That is the lab's limit: it is 0.4% of a core for each machine.
- Shouts made it worse. They took 13% of the time, since each is verified alone, and they overtake a tree that is only slow.
- Sealing fell 10 to 20 s behind, and up to 54 uplinks filled. Neither has been traced, and a real fleet might show both.

## Wrong guesses

- Thin lines and lost packets were expected to make the tail. Together they are 1 to 5 ms of the slowest 1%.
- The first table blamed repairs for 21 ms of an ordinary sample. That was the lab's fault with addresses, which had also been in every earlier run on separate hosts.
- The simulation did not show the orphans until its replica was switched off, since a new head there has the denial from a replica at once.

## After rings at one door, and with handhelds

A ring now crosses a depot's line once, and a machine that is behind no longer refuses its peer. Does `firm-peak` now keep P2 and P6 with all 40,000 running, and does `firm-shift`, in which 10,000 handhelds hang off six relays?
A fifth of the fleet has neither a depot of 1,150 nor that many links at a relay, so this needs the 43 hosts again.

These are all the runs, each on a new set of hosts but for the first four. The larger cluster has 56 hosts of machines, which halves the machines on a core.
All but the first three had `--profile`. None passed, and none broke P1, P3, P4, P5 or P7.

| Scenario | Commit | Hosts of machines | Other tenants | `enforced_ms` p50 | p99 | max | First calls, p99 | Late checks, of 231,000 | P2 |
|---|---|---|---|---|---|---|---|---|---|
| `firm-peak` | d63dbe07 | 28 | 16% | 131 | 8,741 | 93,389 | 6,930 | 21,465 | broken |
| `firm-shift` | d63dbe07 | 28 | 12% | 191 | 9,609 | 64,553 | 7,987 | 56,354 | broken |
| `firm-peak` | d63dbe07 | 56 | 18% | 77 | 5,730 | 32,391 | 4,477 | 3,910 | held |
| `firm-shift` | d63dbe07 | 56 | not kept | 116 | 6,656 | 61,571 | 7,950 | 35,247 | broken |
| `firm-shift` | 9f3389bd | 56 | 6% | 80 | 342 | 25,739 | 3,021 | 7,204 | held |
| The same with no handheld, lag or fault but the rotation | 9f3389bd | 28 | 21% | 118 | 1,080 | 35,521 | 5,308 | 15,790 | held |
| `firm-shift` | bdcb5d21 | 56 | 14% | 112 | 11,346 | 71,762 | 8,327 | 55,913 | broken |
| `firm-shift` | cfee9490 | 56 | 7% | 82 | 667 | 25,346 | 2,466 | **564** | held |

First calls leave out those that never worked. In the second `firm-peak`, four hosts lost about 70% of their time. Calls between the quieter half of the hosts were late 59 times in 60,387.
**The last commit has not run on crowded hosts,** so nothing shows that it is past the collapses of the row above it. `firm-peak` has not run since d63dbe07.

### What collapsed

| Collapse | How it showed | Cause | Change |
|---|---|---|---|
| The relays | 72 to 90% of calls into a NAT failed. | A relay that fell behind weighed each machine that was ahead of it against all of its 4,000 links, and so stayed behind. That was 177 s of the six loops' 447. | A pull weighs four mobile machines, and looks for the tree once. One relay's pulls then took 6.8 s of its loop's 39. |
| The busiest server | From some moment on, it served almost none of its 280 new callers a second, with cores to spare. | The lab's tap tried the keys of all 11,000 peers for a handshake, under a lock. Slow callers then came through relays, and checking and declining their rings filled the loop. | The tap tries the likely keys first. A busy machine spends about a tenth of its time on such rings. 26 of that server's 25,504 calls were then late. |

The changes were not measured one by one. The first cap took the first four mobile machines, and a test showed that four which sent nothing could keep those places; it now takes the best.
The rotation was blamed for the server's collapse, and then the lab's pacing of the collector. The collapse also came before any rotation, and busy workers have Go's own pacing.
Each of the two causes took two attempts, since the first profile hid a second walk behind the first.

### The table for `firm-shift`, on cfee9490

Revocations, and then first calls:

| Phase | Samples | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| The limit: the direct path's delay | 7103246 | 31.3 | 50.9 | 65.6 | 74.2 |
| Signed and first sent | 7103246 | 5.0 | 30.9 | 30.9 | 30.9 |
| Reached the depot | 7103246 | 67.3 | 157.3 | 384.3 | 25346.0 |
| Reached the machine | 7103246 | 80.6 | 166.9 | 607.2 | 25346.0 |
| Verified | 7103246 | 80.7 | 167.0 | 608.3 | 25346.0 |
| Tunnel closed | 7103246 | 80.8 | 167.2 | 618.5 | 25346.0 |
| On disk (`enforced_ms`) | 7103246 | 82.3 | 168.6 | 667.1 | 25346.0 |
| Sealed | 7103246 | 235.4 | 322.3 | 730.6 | 827.9 |
| Sealed head stored | 7036156 | 1711.1 | 4415.5 | 16572.4 | 40927.2 |

| Mean time spent on | The first 90% (6404407) | The next 9% (651027) | The last 1% (71040) | The last 0.1% (7259) |
|---|---|---|---|---|
| The network's delay | 37.07 | 54.26 | 17.89 | 7.72 |
| The order, approvals and signing | 11.04 | 11.13 | 18.86 | 17.92 |
| Computing: verifying and enforcing | 0.44 | 0.57 | 21.51 | 0.03 |
| Sending to other machines | 14.52 | 56.98 | 26.86 | 4.60 |
| Disk, with its hand-overs | 1.25 | 3.80 | 55.99 | 2.58 |
| Waiting for a processor | 8.19 | 22.93 | 173.29 | 4.47 |
| Waiting for the depot's line | 0.34 | 2.97 | 0.19 | 0.00 |
| Waiting for a lost packet | 0.00 | 0.41 | 0.34 | 0.07 |
| Waiting in the real sockets and network | 8.30 | 67.37 | 440.82 | 351.14 |
| Waiting for a repair, a shout, a replica or the block | 3.07 | 5.13 | 4088.02 | 13651.27 |

| Phase | Samples | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| The limit: two round trips | 220381 | 137.6 | 245.6 | 352.3 | 474.9 |
| The lab's order arrived | 220381 | 2.2 | 11.6 | 68.0 | 2400.3 |
| Contact made | 220304 | 156.8 | 618.0 | 1714.2 | 15826.9 |
| WireGuard's handshake done | 220304 | 168.1 | 682.5 | 1995.8 | 15826.9 |
| Payload delivered | 220304 | 262.7 | 887.3 | 2285.6 | 15982.6 |
| Reply back | 220381 | 308.0 | 987.6 | 2471.9 | 10362.9 |

| Mean time spent on | The first 90% (198676) | The next 9% (20002) | The last 1% (2204) | The last 0.1% (221) |
|---|---|---|---|---|
| The lab's order | 5.06 | 12.08 | 64.69 | 27.67 |
| The contact | 184.32 | 869.82 | 3361.11 | 9017.83 |
| WireGuard's handshake | 14.92 | 124.82 | 404.10 | 565.96 |
| The payload | 92.76 | 256.94 | 341.50 | 124.92 |
| The reply | 46.71 | 119.15 | 192.43 | 125.66 |

The slowest revocations are handhelds'. Wired machines had 266 ms at p99 and 8.3 s at most, and handhelds 7.2 s and 25 s.
One handheld in fifteen has both of its links at the two frozen relays, and a resting one notices that only at its next pulse, so it cannot have both 20 s of silence and a revocation in 3 s.
The burst at 60 s, after the relays had thawed, also reached some handhelds only with its block. **That is not traced,** and the simulation does not show it. Half of the late calls were to handhelds.

## The last runs of 0.10.0

`firm-peak` has not run at full size since the two collapses were mended, and `restart`, `split-view` and `signer-removal` have not run at full size on this version at all.
Do they keep every promise with all 40,000 machines, and what do the remaining late calls wait for? One host holds only a fifth of that fleet.

In the first `firm-shift`, calls into a NAT were slow throughout, and each relay shared a host with 700 machines. Are the relays short of processor time, or does the protocol wait? The next run gives them their own hosts.
They were no quicker there, so the next runs ask whether taking up opened requests sooner mends that, and whether the peak's last late calls are gone.
The last ones compare three builds of the shift on one set of hosts, and repeat the three failures, whose first hosts were very crowded.

These are all the runs, in order. A letter names a set of hosts, and "Hosts" counts those of the machines. From set B on, each relay had a host of its own.
Sets C and E left out the hosts that a 6 s test found most crowded, which did not last in C. "Others" is the other tenants' share of all the cores' time. No run broke P1, P3, P4, P5 or P7.

| Scenario | Commit | Set | Hosts | Others | `enforced_ms` p50 | p99 | max | First calls, p99 | Late checks | P2 |
|---|---|---|---|---|---|---|---|---|---|---|
| `firm-peak` | e3d883e2 | A | 56 | 3% | 67 | 254 | 2,382 | 1,036 | 8 of 230,709 | held |
| `firm-shift` | e3d883e2 | A | 56 | 4% | 88 | 611 | 45,056 | 4,366 | 2,686 of 232,551 | broken |
| `firm-shift` | 82b9147d | B | 56 | 17% | 114 | 7,610 | 79,823 | 6,283 | 8,997 | broken |
| `firm-shift` | fff0f51b and four changes that followed | C | 40 | 14% | 122 | 51,577 | 110,428 | 7,840 | 22,678 | broken |
| `firm-peak` | The same | C | 40 | 14% | 78 | 7,434 | 73,335 | 5,136 | 4,897 | broken |
| `firm-day` | 2af01473 | D | 56 | 14% | 60 | 167 | 1,289 | 1,124 | **none** of 30,054 | held |
| `restart` | 2af01473 | D | 56 | 16% | 74 | 699 | 7,692 | 1,131 | 12 of 20,120 | held |
| `signer-removal` | 2af01473 | D | 56 | 17% | 74 | 1,007 | 6,042 | 2,261 | 21 of 22,942 | held |
| `split-view` | 2af01473 | D | 56 | 17% | 106 | 2,449 | 25,166 | 2,679 | 253 of 35,240 | held |
| `firm-peak` | 2af01473 | E | 51 | 4% | 67 | 266 | 1,277 | 1,023 | **none** of 230,700 | held |
| `firm-shift` | 2af01473 | E | 51 | 7% | 107 | 5,227 | 47,317 | 7,705 | 25,868 | broken |
| `firm-shift` | c7704701 | E | 51 | 7% | 86 | 7,172 | 59,540 | 7,119 | 14,902 | broken |
| `firm-shift` | 2af01473 with two links for a handheld | E | 51 | 7% | 89 | 2,294 | 63,734 | 6,320 | 9,441 | broken |
| `restart` | c7704701 | E | 51 | 3% | 63 | 312 | 1,130 | 306 | **none** of 20,120 | held |
| `signer-removal` | c7704701 | E | 51 | 3% | 62 | 528 | 1,501 | 779 | **none** of 22,944 | held |
| `split-view` | c7704701 | E | 51 | 3% | 77 | 1,087 | 3,093 | 414 | **none** of 35,240 | held |

**`firm-peak` passed for the first time, in one run.** The starting code had only 8 late calls on like hosts, so most of the gain over the older runs is the hosts' and the earlier repairs'.
`firm-shift` fails in every run, and [its collapses](relays-in-the-shift.md) are only partly traced. The late calls of set D were not traced; the same scenarios passed on quieter hosts.

### The table for 2af01473

| Phase of a revocation | `firm-day`: half | 90% | 99% | last | `firm-peak`: half | 90% | 99% | last |
|---|---|---|---|---|---|---|---|---|
| **The limit** | **30** | **45** | **51** | **54** | **29** | **46** | **53** | **54** |
| Signed and first sent | 2 | 4 | 9 | 9 | 5 | 30 | 30 | 37 |
| Reached the depot | 48 | 66 | 86 | 179 | 53 | 90 | 120 | 217 |
| Reached the machine | 59 | 94 | 162 | 1,286 | 65 | 136 | 248 | 974 |
| Tunnel closed | 59 | 94 | 163 | 1,286 | 65 | 136 | 249 | 992 |
| **On disk (`enforced_ms`)** | **60** | **96** | **167** | **1,289** | **67** | **145** | **266** | **1,277** |
| Sealed | 191 | 267 | 333 | 333 | 217 | 296 | 887 | 912 |
| Sealed head stored | 2,327 | 4,008 | 4,575 | 5,595 | 2,109 | 4,020 | 4,686 | 10,584 |

| Mean time spent on | `firm-day`: first 90% | last 1% | `firm-peak`: first 90% | last 1% |
|---|---|---|---|---|
| The network's delay | 35.8 | 39.2 | 36.5 | 39.8 |
| The order, approvals and signing | 1.9 | 3.1 | 6.9 | 22.9 |
| Computing | 0.4 | 1.8 | 0.4 | 2.8 |
| Sending | 5.1 | 20.4 | 5.5 | 21.0 |
| Disk, with its hand-overs between threads | 0.5 | 11.4 | 1.7 | 41.3 |
| Waiting for a processor | 6.8 | 96.2 | 9.7 | 158.7 |
| Waiting for the depot's line, or a lost packet | 0.2 | 0.3 | 0.3 | 1.0 |
| Waiting in the hosts' real sockets and network | 6.7 | 43.9 | 6.8 | 54.4 |
| Waiting for a repair, a shout, a replica or the block | 0.1 | 7.2 | 0.3 | 39.5 |

| First calls | `firm-day`: typical | slowest 1% | `firm-peak`: typical | slowest 1% |
|---|---|---|---|---|
| The limit | 135 | 296 | 122 | 284 |
| Contact made | 146 | 820 | 134 | 669 |
| Reply back | 283 | 1,126 | 259 | 1,004 |

**Why the last ones were last.** At the peak, 63% of the last 0.1% waited for a processor on a host that other tenants slowed, and 18% waited for a shout.

**What stands in the way.** The calm median is now twice the limit, and p99 is three times it, or five at the peak. About 90 machines share a core, and waits for a processor and for the hosts' sockets
are three fifths of the slowest 1%'s time. The product's own share is the relay's detour, 5 ms of sending copies one by one, and the shout.

## 0.10.1 at full size

The first fixes of 0.10.1 changed calls, relays and what a machine does after a stall, and have run with only 240 machines. Does `firm-shift` still collapse with all 40,000, and what fills the relays and the busiest server?
The same question is asked again after each large change, and then of `firm-peak`, `firm-day` and the shift with 18 relays. One host holds a fifth of the fleet, and so a fifth of a relay's links.
The cluster is that of the last measurement of 0.10.0: 44 hosts of 8 cores for the machines, and six of 3 for the relays. Each replica has 2 cores, and so has each pair of signers.

In the first run the relays had collapsed before the load began, with their loops four fifths idle. Is it their hosts' network that is full, and with which messages?
One host cannot say, since loopback has no such limit. Three relays with 4,000 handhelds have as many links as six with 10,000, so 8,000 machines on seven hosts are enough. That build counts messages and dials.
The same small cluster then tried the flood and a slow host, which are cheaper there.

These are all the runs, in order. "Stolen" is the other tenants' share of the machines' hosts: the mean, and the worst two. No run broke P1, P3, P4, P5 or P7. A first attempt at the first run ended in the lab's set-up, which did not repeat a refused request for tokens.

| Scenario | Commit | Stolen | `enforced_ms` p50 | p99 | max | First calls, p99 | Late, of about 232,000 | P2 |
|---|---|---|---|---|---|---|---|---|
| `firm-shift` | e255270e, before the speed work | 8%; 31, 30 | 92 | 8,585 | 47,874 | 4,227 | **56,695** | **broken** |
| `firm-shift` | 84e0c541 | 2%; 7, 5 | 79 | 490 | 5,206 | 2,933 | **503** | held |
| `firm-shift` | f5b23328 | 13%; 55, 41 | 96 | 2,875 | 36,897 | 5,763 | **5,079** | **broken** |
| `firm-peak` | f5b23328 | 9%; 40, 39 | 73 | 396 | 4,899 | 1,753 | **281** | held |
| `firm-shift` with 18 relays, three to a host | f5b23328 | 10%; 39, 30 | 93 | 739 | 25,117 | 3,840 | **1,820** | held |
| `firm-shift` | f32a3c0f | 2%; 7, 6 | 73 | 724 | 7,111 | 2,454 | **485** | held |
| `firm-peak` | f32a3c0f | 1%; 14, 7 | 61 | 206 | 770 | 911 | none | held |
| `firm-day` | f32a3c0f | 0%; 6, 2 | 55 | 88 | 133 | 996 | none of 30,054 | held |

Rows of one commit ran on one set of hosts. **The last set was far quieter than those on which 0.10.0 ran, and most of the gain in calm is the hosts':** run alternately on one host, `firm-day-fifth` had a p99 of 106, 113 and 105, against 113, 105 and 109 for 0.10.0. The first two rows were profiled, and the second counted messages.
The hosts' clocks agreed within 11 ms, and mostly far better. Each run that had late calls also failed the check of the record, for a transfer that had not begun at its revocation, or for [a fault of the lab](bugs/bug-lab-fails-every-full-shift.md).

| Smaller cluster, 8,000 machines | Commit | `enforced_ms` p50 | p99 | max | Late | P2 |
|---|---|---|---|---|---|---|
| Half of the shift: 4,000 handhelds on three relays. One host happened to be slow. | e255270e | 133 | 37,421 | 104,727 | **8,819** of 73,666 | **broken** |
| The same on other hosts | 24fa221b | 105 | 345 | 1,227 | **78** of 74,225 | held |
| The same with nine relays, and one host held to a quarter of the time that it needs | about aec95546 | 90 | 56,066 | 96,207 | **7,669** of 72,355 | **broken** |
| `firm-flood` | The same | 244 | 2,818 | 6,742 | **114** of 15,612 | held |

In the third of those, 7 of 54,795 calls between the other hosts were late. That host was meant to have half of its time, and got less by a mistake in the set-up.

### What the runs showed

| Finding | How it showed | What was done |
|---|---|---|
| The first fixes had made the shift worse. | Nine calls in ten into a NAT failed from the first second, with the relays' loops 20% busy. | [A relay opened one request in each round of its loop](bugs/bug-busy-relay-opens-one-request-a-round.md). |
| A relay is limited by its host's packets, and not by its loop. | A host of 3 cores was 80% full at about 15,000 packets out and 11,000 in a second. The kernel and the virtual network took over half of that. | [Fewer marks and rings](relays-that-scale.md), and [denials in turns](denials-first.md). |
| The lab took a third of a relay's process. | Emulating the relay's own delay cost four goroutines for each link. | The dialler now acts that delay out. **This gain is the lab's,** and is in every run from 24fa221b on. It was not measured apart from the relays' repair. |
| A starved host stayed down after the load. | Its machines took each delay for a sleep, and dialled all their links again. | [They ask for an echo first](bugs/bug-starved-machines-redial-after-each-gap.md). |

The changes were not measured one by one at this size.

### The table for f32a3c0f

| Phase of a revocation: half; 90%; 99%; last | `firm-day` | `firm-peak` | `firm-shift` |
|---|---|---|---|
| **The limit** | 30; 45; 51; 54 | 28; 46; 53; 54 | 31; 51; 66; 74 |
| Signed and first sent | 1; 4; 7; 7 | 1; 33; 33; 33 | 0; 28; 28; 28 |
| Reached the depot | 47; 64; 70; 82 | 48; 81; 113; 233 | 60; 188; 721; 7,111 |
| Reached the machine | 54; 74; 87; 133 | 60; 109; 197; 770 | 72; 192; 722; 7,111 |
| **On disk (`enforced_ms`)** | 55; 74; 88; 133 | 61; 114; 206; 770 | 73; 194; 724; 7,111 |
| Sealed | 166; 187; 268; 268 | 219; 402; 912; 936 | 239; 515; 1,260; 1,327 |
| Sealed head stored | 2,247; 3,959; 4,542; 4,862 | 2,078; 3,988; 4,596; 10,625 | 2,051; 4,231; 12,796; 27,181 |

| Mean time of the first 90%; of the last 1% | `firm-day` | `firm-peak` | `firm-shift` |
|---|---|---|---|
| The network's delay | 38.2; 53.7 | 38.1; 43.8 | 38.7; 55.4 |
| The order, approvals and signing | 1.8; 2.4 | 2.8; 29.1 | 7.5; 6.2 |
| Computing: verifying and enforcing | 0.3; 0.3 | 0.3; 2.0 | 0.4; 0.7 |
| Sending to other machines | 3.1; 5.1 | 3.8; 12.3 | 5.2; 37.8 |
| Disk, with its hand-overs | 0.2; 1.9 | 0.8; 15.8 | 1.2; 0.8 |
| Waiting for a processor | 4.5; 23.0 | 8.6; 110.2 | 9.3; 9.1 |
| Waiting for the depot's line | 0.2; 0.2 | 0.2; 0.7 | 0.3; 0.0 |
| Waiting in the real sockets and network | 4.0; 6.2 | 4.8; 35.4 | 14.2; 990.8 |
| Waiting for a repair, a shout, a replica or the block | 0.0; 0.0 | 0.3; 15.8 | 1.2; 116.5 |

| First calls: typical; slowest 1% | `firm-day` | `firm-peak` | `firm-shift` |
|---|---|---|---|
| The limit: two round trips | 135; 296 | 122; 284 | 138; 353 |
| Contact made | 134; 758 | 125; 626 | 137; 1,867 |
| Reply back | 261; 996 | 245; 904 | 273; 2,429 |

**Why the last ones were last.** In calm they were the furthest away. At the peak two thirds of them waited for a processor, which 114 machines share, most of all for the burst of 20 revocations. In the shift they were handhelds, whose copies waited in the network of a relay's host.

### What stands in the way

| Obstacle | Measurement |
|---|---|
| A change of rules sends every handheld its blocks at once, and a resting one lacks up to 23 s of them. Calls and denials queue behind those bytes. | 341 of the shift's late calls were due in the 5 s after that change, with two relays frozen. Relays sent 12 to 18 MB of blocks a second even before it. The cause is inferred from the time and from those counts. Pacing that wave was not tried. |
| Each handheld gets each denial on three links. | 9,000 frames a second at each relay. Wired machines had a p99 of 159 ms in the shift, and handhelds 1,396. On 84e0c541, before the spare copies were spread out, handhelds had a median of 214 and a p99 of 642, against 169 and 1,396 after. |
| A host that loses half of its time breaks P2 for its own machines. | With 55% stolen, some machines read a denial's datagram 30 s late. Why denials did not go first there was not traced. Three quarters of the late calls had an end on the three worst hosts, but 1,275 of 194,219 between the others were late too. |
| The way through a relay, and the lab's crowding | In calm the median is 1.8 times the limit and p99 1.7 times. The network's delay is 38 ms of an ordinary sample against 30 direct, and waits for a processor and for sockets are 9. |

### Wrong guesses

- The relays' collapse was first put down to their hosts' packet rate alone. That is their limit now, but the collapse was the size of a batch.
- Depots that broke P2 in the smaller run seemed to have too many handhelds among their first ranks. They were all on the one slow host.
- A test of 6 s with half of each host's cores busy showed no stolen time anywhere, so it cannot pick quiet hosts.
