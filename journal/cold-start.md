# A fleet that starts empty must not hedge

## Problem

In `cold-storm.json` 40,000 machines start with only the genesis. On one 32-core host the first full run took 61 s to
recover. Its profile and logs showed the load feeding on itself:

- About 200,000 TLS handshakes, where 80,000 would do. A machine dialled another source after a second without an answer,
  which is right for a dead source and wrong for a crowded one. The last candidate is a replica, and replicas sent 5.2 GB.
- 434 transfers were refused as "malformed" though their sources were honest. A source took its turn from a machine that
  had been slow for 3 s, forgot which head it was fetching, and answered its next request with no pages. It began again.
- Storing each first snapshot copied the roster.

## Change

A machine without a roster waits three times as long as its last answer took, longer with each open attempt, and at most
8 s. It does not look elsewhere while its source is promising. A fixed longer wait was rejected without being built, since
it would slow every ordinary join past a frozen replica. A slow transfer loses its turn but keeps its head, and goes to the
front of the queue. Snapshots are written from the pages as they lie.

| One run each, on a shared host | Before | After |
|---|---|---|
| Recovery, median and worst | 39 s, 61 s | 19 s, 29 s |
| Replicas' CPU | 303 s | 89 s |
| Sent by replicas | 5.2 GB | 1.4 GB |

The changes went in together, and the lab changed between the runs too, so the gain is not apportioned. The second run
still failed: three first exchanges, begun while the fleet was catching up, took over 5 s.

Reusing the buffers of page messages was considered and left: thousands wait for a processor at once, so a pool would
seldom have one free.

## Three more changes

Timed alternately on a 32-core EPYC VM, three runs each. The figure is the worst recovery, in seconds.

| Change | Before | After | Late exchanges in a run |
|---|---|---|---|
| Larger first read buffer; parents found without scanning the roster | 24.9, 28.2, 25.9 | 24.2, 25.2, 26.5 | 2 to 5 or more, before and after |
| Pages from the tree wait behind other messages; a contact's do not | the runs above | 23.4, 22.1, 21.3 | 0, 1, 0 |
| Parents are asked for by datagram | the runs above | 21.5, 20.8, 19.3 | 1, 1, 1 |

The first is within the noise, though it saved 7% of the CPU. The second let the lab's turns cover the bulk of the work, so contacts
no longer queued behind it. The one late exchange that remains is always the same: a transfer due at 1.3 s between two machines
that are both empty while the replicas are down. A machine with traffic waiting now asks a replica too. That did not save it in one
run on the slower Xeon host, where recovery took 32 s.

Serving 8 transfers at a time on a machine, not 64, was tried to cut the memory in flight. It let stalled callers hold up a relay
eight times as long, a test said so, and it was taken out again.

The datagram had a fault that no test saw. A machine that is still joining has no slot, so no replica could answer it, and every
join waited one to two seconds. A run on separate hosts showed it as a first exchange p99 of 1.9 s, where it had been 130 ms.

## From 23 s to 10 s, and P6 kept

Three runs each on a 32-core EPYC VM, with `--profile`. Rows 1 and 2 alternated, and so did rows 3 and 4, and rows 5 and 6. The exchange is the one that is due at 1.3 s.

| | Worst recovery, s | The exchange, s | Replicas' CPU, s |
|---|---|---|---|
| 1. Before (0e99e10) | 23.8, 23.0, 21.6 | 6.4, 7.5, 8.2 | 60 to 68 |
| 2. Pages kept as read, records written together, datagrams repeated (1a57d87) | 15.7, 12.5, 11.9 | 7.4, and two under 5 | 32 to 57 |
| 3. Dials staggered, and a machine with traffic retries (3e15ec3) | 15.5, 15.4, 12.9 | 6.1, 7.5, 7.1 | 35 to 46 |
| 4. The same with two transfers at a time on a machine; not kept | 16.6, 12.5, 12.9 | 4.2, 4.6, 4.9 | 30 to 32 |
| 5. Row 3 with a knock before any link (ae9aeba); kept | 11.4, 9.9, 9.4 | 1.0, 1.1, 1.0 | 11 to 16 |
| 6. The same without the stagger; not kept | 10.1, 10.2, 9.4 | 4.7, 3.6, 3.5 | 12 to 13 |

The VM's host was busy during rows 3 and 4. Row 2 also has the roster's shelves and the lab's new pacing of collections, so its gain is not
this work's alone. One run of row 5 on the Xeon host took 10.5 s, and the exchange 1.0 s.

**The datagram had hardly been used.** A machine sent one, waited a second or two, and then dialled. While the replicas were down it spent nearly all
its time in that wait, so when they came back its next step was a handshake. I first repeated the datagram, five times and then six, with the last given little time. Each choice only
moved the unlucky moment: the replicas listen for half a second before they answer, and that fell just where most machines gave up. The ratio of
client to server handshakes in the workers' profiles suggested some 30,000 links. Now a machine knocks, which is a TCP connection with no TLS. It uses a link only if a replica listens and
four more datagrams go unanswered. A test runs outages of many lengths and allows no link. Where UDP is blocked, a first roster takes up to 2.75 s longer.

The first version of that let one replica keep a machine empty for good, by naming parents and then serving no link: it was always asked first. A review found it. Each answer now moves
the next question on to another replica.

**The stagger** is what gives P6 its margin (rows 5 and 6). A machine that had to wait for its answer spreads its dial over half that time, 2 s at most.
The roots and the few machines with traffic get through first, and the worst recovery is no later. On 100 separate hosts the worst recovery was 5.1 s with it, against 9.6 s before all of these changes, one run each.

The stagger first applied alike to any fleet. That failed a test which gives 190 machines a second to recover, and the test's limit was raised to 3 s. That was
wrong: so small a fleet has no crowd to thin. The test is back as it was, and the stagger is also at most 200 ms plus 0.5 ms for each slot below the machine's.
On the Xeon host, `cold-storm.json` then recovered in 9.0, 9.6 and 9.5 s, and two runs without the bound, made afterwards, in 10.9 and 11.2. All kept P6.

**Pages kept as read.** An empty machine now gets runs of pages end to end, and its roster points into the message. That removed a copy and half of the allocation.
Writing eight TLS records to the socket at a time took 0.77 to 0.88 ms of CPU for a run of pages, against 0.92 to 1.19 (`BenchmarkBulk`, on a busy host).

**Two transfers at a time** brought the median from 11 to 13 s down to 7 to 9 s, and left the worst where it was: the work is the same. It would make stalled callers and depots
with long round trips much slower, and the rules that I sketched to widen the limit for those would also widen it in a storm.

**The aim of 8 s is missed, and what remains is processor time.** In the best run the workers spent, in CPU-seconds: reading 57, writing 51, the four seals from the genesis 44,
handshakes 43, hashing 38 and the first snapshot 17. That is 250, or 7.8 s of 32 cores, before the scheduler, the replicas and the blocks that the first machines replay meanwhile. The prototype
that took 2.3 ms a machine moved 640 KB and checked one seal. Ours has addresses in its roster, so 1,080 KB, and four epochs.

## An empty machine with no replica

Random schedule 19404038 broke P6, one in 400 that day. A machine booted with only its keys and the genesis, every replica was killed before it had a roster, and a liar
took their place. Its exchange worked after 5.1 s, when the lie ended. The only addresses that it knew were the replicas'.

| Option | Result |
|---|---|
| Visit the sender of a probe with the stale machine's visits, every 10 to 20 s | as it was |
| **Visit it at once while traffic waits, one in 2.5 s at most** | Kept. Probes come at random, one in 3.75 s, so by arithmetic a quarter of such waits still pass 5 s. |
| Parents dial a follower that has gone quiet | Not built. Every switched-off laptop would be dialled for ever. |
| Keep a few neighbours' addresses beside the keys | Not built, and the thing to try next. It closes the case for a lost file of heads, but not for a newcomer, unless the receipt names neighbours. |

The schedule is kept as `scenarios/regressions/random-19404038.json`. It failed 7 runs of 24 before the change, and 1 of 24 after.

### Calls

The plan above was wrong for this schedule. The lab's empty machines have only keys, credential and genesis, by definition, so giving them neighbours would have eased the test.
Such a machine knows no address, and only being found on a schedule can bound its wait.

| Option | Cost, by arithmetic | Result |
|---|---|---|
| Each machine probes the next slot every 2 s | 4 MB a day more, where 1.1 is left of the 20; and the one before it may be off | not built |
| Probe only while the replicas seem down | nothing | not built: a liar can starve one machine and serve the rest |
| The empty machine broadcasts | nothing | not built: it stops at a router, and goes to hosts that are not ours |
| **A parent probes the children that it has no link from** | nothing while all are there; a datagram in 2 s for each machine that is off | kept |
| **and each root probes a root of the next depot** | 5 MB a day on a root's uplink | kept, for depots of one machine and depots that are all empty |
| **and neighbours' addresses in a file** | one small write | kept: after a power cut the parent still holds the old link, until TCP gives up, and does not call |

A parent tells who is there by the links' source addresses. A slot that the follower states would be exact on shared hosts, but anyone could state the victim's.
Ranks shift, so a parent would call some healthy machines for ever. They therefore move to it, spread over 30 s: when a depot loses a root, all of its machines do.

| Runs that broke P6 | Before | After |
|---|---|---|
| `random-19404038.json` | 1 of 24 | 0 of 24 |
| `empty-without-replicas.json`: 30% empty, 40 small depots, no replica for 9 s | 3 of 4 | 0 of 4 |
| 24 variations, with frozen and lying replicas, a WAN, and up to half the fleet empty | not run | 0 |

My first version answered a call at once. That undid the stagger: up to 144 of 190 machines fetched together, and a test said so. A machine without traffic now waits 0.3 to 0.6 s for the replicas' answer first.

It also made `cold-storm.json` slower: 16.1, 16.6 and 21.9 s against 9.6, 11.0 and 11.0, alternating on a Zen 3 host. A parent took any visitor from its sibling's children as a sign that the sibling was off,
and called them all, so they fetched twice. And every machine read its whole roster to find that it had no children, which I had put at 0.15 ms and which took 0.75 ms, or 7% of the run.

Those runs showed an older fault too. In three of the six, two of them on the old code, a transfer between two empty machines had not flowed when its revocation came, 1.6 s after the replicas. That fails the run.
The dialler had its roster at once, but the crowd set off 0.3 s after the replicas' answer, and from then on each of the contact's 13 steps took about 170 ms. The stagger now uses only the last quarter of its time.
On 22 cores that transfer then flowed within 0.5 s in three runs of three, where it had taken over 2 s.
That was not enough on Zen 3, where it still failed in three runs of three, two of them on a very busy host. The steps there were not traced.

A contact with traffic waiting now asks for three runs of pages at once, which saves four of the 13 steps. Alternating on Zen 3, the run passed two times in three with that (15256b4), and never without (edc7c88).
Recovery did not move: 10.7, 11.2 and 10.1 s against 11.3, 10.5 and 10.0. Only contacts ask ahead. By reasoning, a crowd that did so would triple what each source has queued on its uplink.

What calls cost in `steady.json` on one host, of about 830 CPU-seconds: 5.6 for calling, and about 16 for machines that moved to their proper parent (handshakes and finding the place). Not moving would
leave them called for ever. Letting the parent that a machine really follows answer for it might save most of that, and was not built.

The new timers also shifted the simulation's random numbers, and two old tests failed. Both had been passing by luck, as more seeds on the old code showed:
one found a late exchange ([contact.md](contact.md)), and the other visits that never ended ([gossip.md](gossip.md)).
