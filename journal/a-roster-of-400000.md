# A roster of 400,000 on one host

No run of `wide.json` or `firm-tenfold.json` existed for this version. Both now run to the end at a density of 625 to 780 machines a core.
**Neither keeps P6:** some exchanges are late while the lagging machines catch up. [twenty-hosts.md](twenty-hosts.md) has the run on 64 hosts.

Each row is one run, on pinned cores of a busy host, with disks in memory and shared pages. Times are in ms unless marked.

| Scenario, and what was changed | Cores | Code | `enforced_ms` p50 / p99 | Recovery, max | Late exchanges | Other promises |
|---|---|---|---|---|---|---|
| `wide`: 10,000 running, 500 exchanges a second | 16, of which it got about 12 | Before this work | 659 / 8,823 | 125 s | 25,129 of 44,887 | **P2 broken** |
| The same | 16 | With the index and shared fetched pages | 179 / 809 | 38 s | 193 of 45,904 | Kept; one transfer had not begun |
| The same | 16 | 4a1fa9be | 182 / 921 | 46 s | 568 of 46,089 | The same |
| `wide`: 5,000 running, 250 exchanges a second, 1,500 lied to | 16 | 23ab80a1 | 82 / 357 | 14 s | 5 of 23,408, at 5.0 to 5.9 s | Kept |
| `firm-tenfold`: 6,250 running, 100 exchanges a second | 8, of which it got about 5.5 | Before this work | 271 / 2,161 | 28 s | 4,832 of 12,407 | **P2 broken** |
| One host's share: 6,250 running, 16 in the data centre, 3 relays, 32 exchanges a second | 8 | Just before 4a1fa9be | 122 / 457 | 8.7 s | 4 of 4,306 | Kept |

The first two rows differ in their cores too, so they do not show one change's gain. The runs of `firm-tenfold` had a history of 500,000 updates.
The first of those put the whole fleet's data centre and relays into one process, which collapsed.

## What was linear in the roster

Each figure is from a benchmark in `core/roster` (`-bench Tenfold`), on one core of a busy host.

| Work | Before | After | How |
|---|---|---|---|
| Finding a mesh address | 430 to 590 µs | 26 µs | A column and a filter for each shelf |
| Listing a depot, which a machine does to find its place | 1.7 to 3.6 ms | 0.3 ms | A column for each shelf |
| Taking the fetched pages of 3,000 changes | 16 ms | 6 ms | They were hashed twice |
| Finding those changes again, to store them | 6 ms | 3 ms | Comparing 16 entries at a time |
| Taking the pages in a lab machine | 16 ms | 10 ms | No copy of a shelf that the pool has. The machine still hashes every page. |

**The look-up of addresses fed the collapse.** It was a tenth of all time in the first run. After years of joins an address says nothing of its slot, so a call read half of the roster, and each call that was slow looked again.
A short history hides this: with 500,000 updates it was under 1%.

The index costs three bytes of memory for each slot, and nothing on disk. The column alone (68d793c0) gave 160 µs, since each false hit misses the cache. A hash table for each shelf would take four or five bytes, and was not built.

One checksum call for each entry, in place of two, gained nothing (8.4 against 7.9 ms), and was dropped.
A root still takes about 20 ms to sort the roster into depots. That was 0.5 to 3% of these runs, and is left.

## Memory

I expected memory to be the obstacle, and WireGuard's buffers to need shrinking. With shared pages a machine holds 0.6 to 0.7 MB, so 6,250 take 4.2 GB. The buffers are a third of that, and stay as they are.
The heaps are allowed to grow to 20 GB of a host's 32. Two peaks did matter:

- Each lagging machine held its own 14 to 22 MB of verified pages until the last had come. For 1,300 machines that is up to 26 GB, and the collector took a fifth of the first run. Equal fetched pages now share memory.
- Each boot reads the whole roster, and a host ran 96 at once. It now runs 12. In `wide`, the workers' peak during set-up fell from over 38 GB to 20.

With 5,000 running, the default was real disks, which need 110 GB. Disks are now in memory whenever pages are shared.

## Several hosts

| Part | Found | Now |
|---|---|---|
| Heads and places | They went to each of 472 workers: about 20 GB, by arithmetic | 55 MB for each host. The conductor holds 460 MB, and a worker 24 MB for all places. |
| The data centre and relays | All on the last host | Dealt round the hosts |
| A stream from behind NAT | It showed its host's address. Hosts on loopback addresses hide that; I found it by reading. | The stream's first bytes carry the address. |
| The check | It searched a machine's steps once for each worker's copy of a denial | 27 s and 4.7 GB on eight cores, for a record multiplied to 401,536 machines and 12 million samples. It was not timed before. |
| The history | Seals were 40% of its processor time | One block in 40 is sealed, but for the last 4,096 updates. With the ledger's new format, 500,000 updates went from 133 to 79 processor-seconds. Three million take 570, in 200 s. |

One host's share also ran across six network namespaces, on ports 2000 to 16383, with much the same figures: 118 / 384, and 6 of 2,814 late.

## Why exchanges are still late

A lagging machine costs 100 to 200 ms: it hashes 22 MB at its boot, writes a second copy, and fetches most of its pages again, since 3,000 changes touch 62% of them.
A real machine would not notice. But 324 of them fill eight cores for 9 s, and 1,300 fill 16 cores for 45 s, with the ordinary load. Even two machines at the head then take 1.5 s for an exchange, and not 0.5.

A call to or from a machine that has just booted takes 2 to 2.6 s at the median even in the lightest run, so it has little slack. I saw two causes that are the product's own, each in one or two records:

- A caller makes one call in datagrams. If the callee is still off then, only dials remain, and those back off to 3 s.
- A payload arrives through a relay, and its reply is lost for 3 to 4 s.

The lab lets boots take all the processors that it keeps spare for sockets. Making boots wait their turn might pass these runs. I left that alone, since it would change when the scenario's machines start.
