# What limits 40,000 machines on one host, and what we would not trade for it

## The arithmetic

Measured on a 32-vCPU Xeon VM, from the lab's profiles, with every core busy:

| For each machine | µs |
|---|---|
| A seal of 8 signatures | about 180 |
| Each update's own signature, in a batch | 25 |
| Each update: decoding, hashing its page, storing, collecting the garbage | 32 |
| Each wave: sockets, TLS, scheduling, the state hash | about 150 |

One wave with a few updates took 645 ms to reach every machine when nothing else was under way. So 750 ms at p99, with revocations
that arrive at random and overlap, is out of reach on this processor. At 10 updates a second (`failover`, `steady-wan`,
`signer-removal`) the updates alone take 23 cores, and latency is set by the little that is left. None of this is felt by a real
machine, which spends 0.3 ms of a core of its own.

## Tried

| Change | Result | Kept |
|---|---|---|
| Waves (`waves.md`) | about 1.3 seal checks a second instead of 3 | yes |
| Reuse hashing buffers and the batch verifier; keep a slot's depot and occupant bytes through a rotation | 41 to 30 KB allocated for a lone block | yes |
| No node for each roster page, hashes kept in the branch | 40% fewer heap objects, but 878-913 µs against 878-1,071 for 20 updates: within the noise | no |
| The same, with pages of 64 slots | 854-975 µs, 7% less garbage | no |

The last two were timed on 1,000 rosters in one process, twice each, and were never committed.

## Considered and refused

- **Leave rotations' signatures to the gate.** The gate checks that signature again before any traffic, and a machine that catches
  up by pages never sees it, so it adds no safety against a liar. Dropping it would free 10 cores in those scenarios. But it would
  be a gain from checking less, on a cost that only the test host has.
- **Four attestations in place of eight votes.** If one more than the tolerance say that they saw the seal, it exists. That takes
  about a fifth off each wave. It adds a round trip to the signers for every revocation, and lets four sealing keys forge any state
  where now they can only fork valid blocks. On separate hosts it would be slower.
- **One threshold signature.** It needs a key ceremony at every authority change, and a seal would no longer show who signed it.
- **AVX-512 verification.** The one Go library that we found could not be obtained, so it was not measured.
