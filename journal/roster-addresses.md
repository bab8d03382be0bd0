# Addresses and depots are in the sealed roster

## Problem

The first design kept 16 bytes a machine in the roster and treated endpoints as signed hints, looked up through the
relay tree. Reading the scenarios against that showed a hole before any code existed. `restart.json` kills every replica
for 15 s while 500 exchanges a second start between machines that have never met, and an exchange that takes 5 s counts
as a lock-out. A look-up that ends at the coordinator fails that, and so breaks P6. Gossip has the same need: to sample a
partner from the roster, a machine must know where it is.

## Options

None of the rejected ones was built; the sizes are arithmetic for 40,000 machines.

| Option | Cost | Why not |
|---|---|---|
| Look up at the replicas | none | dead or lying replicas stop first contacts |
| Look up at the signers | none | they have no open port, and may be down too |
| Each depot's relays hold every signed hint | 4.4 MB a relay, 44 MB at ten times the fleet | a second sync protocol, and a cut-off relay is a single point for its depot |
| A distributed hash table over slots | several round trips for each first contact | its own routing, churn and lies |
| An unsealed address book beside the roster | 240 KB | a second sync protocol whose contents a liar can poison |
| **Address and depot in the roster entry** | 27 bytes a machine instead of 16: 1.08 MB | chosen |

## Why

One structure, already synced and already verified, answers three questions with no message at all: where a peer is,
whom to gossip with, and who my parent in the depot is. A forged endpoint is impossible, since the address is signed by
the machine and sealed. Moving is a rotation, so it needs no new kind of update and no counter against replay.

Two more bytes name the slot's occupant. Without them a machine that jumped over a revocation and the reuse of the slot
could not tell that a notice was settled, and settled notices would count against an honest signer's budget for ever.

## What it costs

- A change of address needs a sealed block. Until then signed hints cover the gap (see `docs/machines.md`).
- Every member learns every other's address. They could all dial each other anyway.
- 40,000 unshared rosters on one lab host are 43 GB, against 26 GB.
- An IPv6 address widens only its own page, so an IPv4 fleet does not pay for 16-byte addresses.
