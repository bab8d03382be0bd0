# What limits 40,000 machines on one host, and what we would not trade for it

## The arithmetic

The library alone, with warm caches and nothing else running, checks a seal of 8 signatures in 145 to 155 µs on one core of the Xeon VM,
and in 225 µs when all 32 do: they behave like 16 cores with two threads each. So **one seal takes 280 ms to check across the fleet**, before any
socket, hash or update. The rest is from the lab's profiles, with every core busy:

| For each machine | µs |
|---|---|
| A wave's seal | about 230 |
| The rest of a wave: sockets, TLS, scheduling, the state hash, and its share of contacts and gossip | about 130 |
| Each update's own signature, in a batch | 22 to 30; a rotation's key is new to the machine, and costs most |
| Each update: decoding, hashing its page, storing, collecting the garbage | about 25 |

A lone revocation reached 99% of the fleet in about 520 ms, and one that carried six routine updates in about 1,050. Revocations
that arrive at random also overlap, so 750 ms at p99 is out of reach on this processor: with nothing but signatures, that second wave
would take 510 ms.

At 10 updates a second (`failover`, `steady-wan`) the updates take 20 cores, and contacts, gossip, the links and the servers 7. The 5 that
are left give each machine a seal every 2 or 3 s. In `failover.json` signatures were 45% of all CPU, and no other item was above 8%.

`signer-removal.json` has 11.5 updates a second, and starts 200 rotations at once. A hundred of those are 3.7 s of signature checks on all
32 cores, against an aim of 2 s. The backlog grows until the load stops.

`tenfold.json` on one host would need 31 cores for its updates' signatures alone, and 2.8 s of all 32 for each seal.

None of this is felt by a real machine, which spends 0.3 ms of a core of its own.

## Tried

| Change | Result | Kept |
|---|---|---|
| Waves (`waves.md`) | about 1.3 seal checks a second instead of 3 | yes |
| Reuse hashing buffers and the batch verifier; keep a slot's depot and occupant bytes through a rotation | 41 to 30 KB allocated for a lone block | yes |
| No node for each roster page, hashes kept in the branch | 40% fewer heap objects, but 878-913 µs against 878-1,071 for 20 updates: within the noise | no |
| The same, with pages of 64 slots | 854-975 µs, 7% less garbage | no |
| Pages in shelves, and no page copied for an edit (`roster-shelves.md`) | 10% less CPU in `steady.json` | yes |
| Pooled coders and statements | 609 to 445 allocations for 30 blocks | yes |
| Collections paced and staggered, and fewer machines moved up (`lab-crowding.md`) | changes to the lab, not the product. With the row above, `steady.json` went from 1,642 to 1,145 ms, one run each | yes |
| Profile-guided compilation, from a lab profile | 30 blocks took 1,035-1,145 µs against 954-1,029, with twice the garbage | no |

The rows about pages' nodes and 64 slots were timed on 1,000 rosters in one process, twice each, and were never committed.

## Considered and refused

- **Leave rotations' signatures to the gate.** The gate checks that signature again before any traffic, and a machine that catches
  up by pages never sees it, so it adds no safety against a liar. Dropping it would free 10 cores in those scenarios. But it would
  be a gain from checking less, on a cost that only the test host has.
- **Jump instead of replaying when behind by a few blocks.** The same gain by another route, now that a jump fetches only changed entries.
- **Probe less while the tree delivers.** About 4% of the CPU. A source that drips late heads would be found out later.
- **Four attestations in place of eight votes.** If one more than the tolerance say that they saw the seal, it exists. That takes
  about a fifth off each wave. It adds a round trip to the signers for every revocation, and lets four sealing keys forge any state
  where now they can only fork valid blocks. On separate hosts it would be slower.
- **One threshold signature.** It needs a key ceremony at every authority change, and a seal would no longer show who signed it.
- **AVX-512 verification.** The one Go library that we found could not be obtained, so it was not measured.

## A faster processor moved more than we did

For 0.3.0 we shortened the pause after a revocation (`waves.md`), stopped gossip from filling an uplink (`wan-collapse.md`), ran calls on the caller's goroutine, and kept the lab's
workers from collecting together. On a Zen 5 host every aim but `signer-removal.json` and `tenfold.json` was then met, and our first thought was that the changes had done it.
They had not. One run of 0.2.0 on that host also met the aims of `steady-wan.json`:

| `steady-wan.json`, revocation p99 in s | Zen 3 | Zen 4 | Zen 5 |
|---|---|---|---|
| 0.2.0 | 10.2, 7.1, 5.4 | 2.0 | 1.03 |
| 0.3.0 | 5.4, 5.8, 6.4 | not run | 0.85, 0.92, 0.77 |

A host near its capacity turns a third more speed into several times less waiting. On Zen 3 the two versions cannot be told apart. What the changes did buy is P6,
which held in every such run of 0.3.0, and routine updates about a second sooner.

On Zen 5, `signer-removal.json` spends 54% in signatures, 14% in the rest of replay, 5% in system calls and 5% collecting. Its 200 rotations are 8 million signature checks, which
at about 15 µs are 3.7 s of 32 cores. Only the refused options above would bring that under 2 s.

`tenfold.json` would also need over 120 GB on one host for what machines hold besides their rosters, at about 370 KB each.

## The same VM, by the hour

For 0.5.0, `steady-wan.json` took 7.7 s at p99 where 0.4.0 had taken 1.4 and 1.7 s two hours earlier, and one run of `signer-removal.json` broke P6. We first suspected the new code, since
a starved machine can take its disk for a slow one. But the replicas, whose code had hardly changed, used about a third more CPU for the same work: 29 s against 21 and 22.
Alternating then showed 0.4.0 about as slow (5.8 s against 6.7), and breaking P6 in the same scenario. One pair cannot rule out a small loss. In three pairs of `steady.json` the versions did not differ.

So only alternated runs compare versions on this VM. In the traced break, a machine in the slowest worker got 111 blocks 4.1 s into a contact, just after the contact's 4 s of patience, and the exchange worked at 5.7 s.
Longer patience might save such an exchange, and was not tried.
