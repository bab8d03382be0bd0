# The servers' memory rose for 40 minutes, in pebble's memtables

## The problem

In a 30-minute soak, replicas and signers grew by about 1 MB a minute outside Go's heap, and the soak's rule called that flat.

## The cause

A throwaway test appended 54,000 one-rotation blocks to a real store, which is five hours of the soak, and read pebble's own counts.
Anonymous resident memory in MB, by minutes of soak:

| | 0 | 5 | 10 | 20 | 30 | 40 | 60 | 180 | 300 |
|---|---|---|---|---|---|---|---|---|---|
| Before | 9.5 | 17 | 24 | 31 | 37 | 45 | 46 | 46 | 47 |
| of which pebble had allocated as memtables | 0.8 | 8 | 17 | 25 | 34 | 34 | 34 | 34 | 34 |
| After | 10 | 14 | 14 | 16 | 17 | 17 | 17 | 19 | 22 |

Pebble doubles each memtable that fills, from 256 KiB to 16 MiB, however long that takes, and keeps a spare. Each block writes about 7 kB, most of it
a checkpoint and a roster page. So it was bounded, but at a real fleet's rate it would have risen for more than ten hours.

The cache had been the other suspect, and held nothing. Pebble takes memtables out of the cache's size, so two of 16 MiB left none of 32 MiB.

## Options

- **Small memtables always.** Not tried. A burst's block writes up to 256 pages, about 1 MB at 400,000 machines, and would be flushed alone.
- **Flush on a timer.** Not tried. A quiet log would write tiny tables, and compact for each few.
- **Flush after 1.5 MiB of small writes.** Chosen. Pebble does not double a memtable that is flushed under half full, and a burst's large writes still grow it.
  The cache went from 32 to 12 MiB, since it would now fill. Write amplification over the five hours went from 1.5 to 3.0.

On the 400,000-machine store, 400 writes shaped like a burst's blocks cost 27 µs of CPU for each look-up with 12 MiB, 30 µs with 32 and 20 µs with 40.

The last row still gains 5 MB in four hours. About 1 MB of that is the cache filling with filters, and I did not trace the rest.

## The static build

A later soak failed on one signer, by 5.4%, with heap goals of 25 MB. A build with cgo has 5 to 6 MB, so that soak must have run the static build, which has pebble's memtables and cache on Go's heap.
Each byte there costs two, and with 8 MiB of memtables a signer collects only every 25 s or so. Heap profiles from a soak at ten times the rate, with 32 threads, showed two things that still moved:

| What | Size | Fix |
|---|---|---|
| The compressor for `/metrics`. Its pool kept one whenever scrapes came more often than collections. | 0.8 MB live. A signer's goal flipped between 22.5 and 25.2 MB, and its resident memory by 3 MB. | Metrics are not compressed. |
| The cache, which had 4 MiB to fill with filters, indexes and blocks | 0.4 MB on a replica after 2 minutes, and up to 8 MB resident in the end | It has 512 KiB beside the memtables. |

The directory, receipts and windows did not grow. Nor did the program's mapped pages, or malloc's arenas in the cgo build, by more than 0.5 MB.
The runtime keeps a few hundred kB of ended goroutines and pooled buffers, which the number of cores bounds.

In one 30-minute soak afterwards (static build, `GOMAXPROCS=32`, three shared cores), the servers were level after about five minutes. From the middle third
to the last, their resident memory changed by -0.5% to 1.3%. The run still failed the rule, on the process that holds the 500 machines: its resident memory
rose by 7.8% and its heap goal by 5.2%. Heap profiles later showed the cause. Over half of its live heap was WireGuard's pooled buffers, which count as live for two
collections, and the lab set each goal at five times the live heap, so every cycle lengthened the next. A fixed goal would have hidden leaks. So a gauged worker
now collects at Go's default, and takes about 0.7 GB where it took 5 (`independent-check.md`).

Smaller memtables would save 12 MB more and were not tried, since they would flush and compact four times as often.

## The soak's rule

It allowed 20% between the middle and last thirds, so 61 to 69 MB passed. It now allows 5%. In a soak after the change a replica's thirds were 49, 54 and
55 MB, and a signer's 44, 48 and 48. That run shared its host with full-size runs of higher priority, stalled for up to 40 s and broke P6, so it shows only the gauges.
