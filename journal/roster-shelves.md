# The roster in memory: shelves and patches

## Problem

A roster was a tree of 313 pages, each with a node of its own, and an edit copied its page. In a profile of `failover.json` on one host,
copying pages made 48 of about 160 GB of garbage. Rosters were 28 of the 45 million live objects, and collecting took 16% of the CPU.
Reading one entry followed ten pointers, each a cache miss.

## Options

| Option | Result |
|---|---|
| No node for each page, or pages of 64 slots | Tried earlier in a benchmark of 1,000 rosters, and within its noise (`one-host-floor.md`). |
| One flat table, edited in place, with an undo log for older versions | Not built. It makes no garbage, but a signer drafts several blocks from one head and searches read a head from other goroutines. It would need a lock, and could not share pages in the lab. |
| A list of patches for each page | Not built. Least garbage by arithmetic, but as many objects as before. |
| **16 pages in one piece of memory, with up to 40 changed entries beside it** | Chosen. About 60 objects a roster, and four misses for an entry. |

The limit of 40 is from arithmetic: an edit copies 42 bytes for each patch, and every 40th copies the 55 KB. That averages 2.7 KB an edit
for ever, against 3.7 KB before. **A short run flatters it,** since few shelves fill in a minute. The fewer objects are a lasting gain.

The bytes of pages and the hashes did not change. A test checks the root against a plain tree, for edits that branch from older rosters.

## Measured

One run each on a 32-vCPU Xeon VM, with the profiler on.

| `steady.json` | Before | After |
|---|---|---|
| All workers' CPU, s | 862 | 780 |
| Marking, s | 85 | 49 |
| Revocation p99, ms | 2,273 | 1,642 |

## A wrong guess

That the earlier benchmark had settled it. It timed edits, and its heap was too small to show what 13 million more objects cost the collector.
