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
