# How long word may hold a machine

## The problem

A depot's machines wait for each other, so that large blocks cross its uplink once. In `withhold-wan.json` the blocks were small and never stopped coming, so some machine was always "fetching", and the rest waited 20 to 33 s.
Ignoring such word cured that, and made a thin uplink collapse. The two needs pull against each other: a line of 1 Mbit/s needs 4.3 s for a block of 1,000 revocations, and the design allows word 2 s.

## What was tried

| Change | Result |
|---|---|
| Evidence alone | P6 holds in `withhold-wan.json`, since no contact needs a head. The slowest head still took 58 s. |
| Word holds 2 s, and no time at all for small blocks from a machine | The slowest head takes 8 s. |
| Longer if the held source itself calls its blocks large | Replicas that only announce held machines for 6 to 13 s in the simulation. |
| Roots pass on only bytes that they see | 2.4 to 6 s. Each hop up the tree waited afresh. |
| A source in the depot is never held, and never refuses a pull as too early | Within 2 s and a round trip, in 20 seeds of the hardest case |
| A first word before any byte has come | Dropped. It added 1.4 s to a wait that was over. |

A link's depot used to be guessed from how it was dialled. It now comes from the slot that the other end has proved.

## Signers' links

On a host that was short of processor time, the block of `thin-link.json` reached a root and then spread slowly. The 36 machines with links to signers stopped hearing word, and each fetched 268 kB. None finished within a minute, on 0.6.0 too.
Delaying each link's mark by 4 to 9 s only moved the herd. A server now shows such a block outside the tree after the roots' time and a random share of one copy's time for each signer.
Two runs of two failed before, one of two with the delay alone, and none of three after. In one of those three the herd still came, and the last head took 38 s.

## What remains

A member that lies about arriving bytes can hold its depot from a source for up to 2 s and six times a block's time on a thin line, if that block really is large. The design would allow it 20 s for dripping real bytes.
Forwarding the bytes as they arrive would make the word checkable. It needs frames that are verified in pieces, and was not built.
