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
