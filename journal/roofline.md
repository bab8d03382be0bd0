# The roofline of a revocation

What each stage must cost, so that a measured time can be judged. The limits are reasoned from microbenchmarks on Zen 5 cores:
a signature check with a known key takes 24 µs, a delivered datagram 13 µs at both ends together, a TLS message 23 µs, and an overwrite with `fdatasync` 44 µs of processor.

| Stage | Limit | Why | 0.8.0 |
|---|---|---|---|
| Command | 2 ms | Starting a Go process, and one call on a local socket | 11 ms |
| Signer | 0.03 ms to sign, and 5 µs for each datagram | Two copies for 300 open depots take 3 ms, or 0.4 ms if nine depots in ten are behind relays | 2 ms to the first of six links |
| WAN | The one-way delay, plus the way into a relay's site and out again | On `firm-day` that is at most 15 + 8 + 40 = 63 ms | Two or more crossings, and a retransmission timeout for each lost packet |
| Relay | One check, and 5 µs for each root that it serves | Six relays share 540 roots: 0.5 ms | |
| A hop in a depot | One check, and 5 µs for each child | 0.35 ms for 64 children, so under 1 ms for any depot | 81 µs a machine, in two copies |
| Signature | 24 µs | Each machine checks its own | 43 µs |
| Tunnel | One look-up | | A walk over every peer |
| Disk | One write and one sync | The device sets the time. The lab's memory disks take none. | The same, and three more syncs later |

So a machine with a core of its own should enforce about 1.5 ms after the path's delay. The lab's machines share cores, and there the processor is the limit:
at 37 µs a machine, the last of 40,000 on 32 cores is done after 46 ms, and the last of 2,000 on eight cores after 9 ms. Two denials that overlap double that.

The p99 then depends on what else the cores are doing. A denial that meets a wave of blocks waits for it, unless it goes first.
With one revocation a second, and a wave that holds the cores for 300 ms, nearly a third of all denials meet one. So the waves must be fewer and cheaper, and must yield.

## What `steady` must cost a machine

| Work in its 40 s | Count | µs each | ms |
|---|---|---|---|
| Denials: receive, check, store | 30 | 60 | 1.8 |
| Waves 4 s apart: receive, check a seal of eight, hash, store | 9 | 200 | 1.8 |
| Updates: their signatures in that batch, and applying them | 90 | 35 | 3.2 |
| First contacts, both ends, with WireGuard's handshake | 0.4 | 1,500 | 0.6 |
| Signs of life | 20 | 25 | 0.5 |
| All | | | 7.9 |

The target is 16 ms, and 0.8.0 takes 40.

## The measured floor

`bench/floor` does only the denial's work, with the lab's network. Three runs each on a quiet host of 32 cores, in ms:

| Scenario | `enforced_ms` p50 | p99 | `excess_ms` p50 | p99 |
|---|---|---|---|---|
| `steady` | 44, 46, 46 | 103, 106, 99 | | |
| `steady`, by a program with one copy and no emulation, run alternately | 49, 48, 47 | 103, 89, 112 | | |
| `firm-day-fifth` | 46, 45, 45 | 79, 78, 79 | 17 | 33, 33, 33 |
| `wan` | 60, 60, 59 | 96, 96, 96 | 5 | 21, 20, 19 |

The floor pays about 55 µs a machine, and not 37, because every machine's key table and socket are cold in the caches.
In one run of `firm-day-fifth` both copies for one depot were lost, which left 106 samples missing. So the product needs repair, which the floor may leave out.
