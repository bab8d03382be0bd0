# Contact is one round trip, and silence starts another

## Problem

Two machines must each run the gate before WireGuard knows the other. The time to a first exchange is a target, and
WireGuard retries a lost handshake only after 5 s, which already counts as a lock-out.

## Order of messages

Reasoned, not measured against each other.

| Option | Round trips after TLS | Why not |
|---|---|---|
| Even out heads, then exchange credentials | 1 to 3 | under load heads nearly always differ by a block that is about to arrive anyway; and it protects nothing, since an intruder would claim a low head |
| Both send credentials at once | 0.5 | the dialler's handshake can reach a side that has not added it yet |
| Credentials, then a verdict each way | 1.5 | the second verdict is needed only for a refusal |
| **The answerer sends its credential only after it has added the peer** | 1 | chosen: the credential is the verdict |

Catching up runs beside it on the same link, and a failed gate is run again at each new head. A refusal is final only when
neither side's catching up could lift it. For "not the current credential" that means equal heights, because a machine that
is behind may be about to learn that its own rotation was sealed.

A wrong guess: that only the dialler need listen to a refusal. An answerer has already added the peer when the dialler
refuses it, so it kept a dead peer, and reported that peer as reached instead of giving the reason. A test of revocation
notices showed it.

## Noticing that a peer has restarted

A restarted machine has no peers, and drops every packet of the other side's session in silence.

| Option | Why not |
|---|---|
| Keep the contact's link open | a socket for each peer, and a power cut closes nothing |
| Store the peers and dial them at the start | a write for each new peer, and no help with a clock that went back |
| **Contact again after 1.5 s of sending without an answer** | chosen: it also covers moves, clocks and a peer that dropped us as idle. A one-way flow pays for a needless contact now and then. |

## Finding a machine that moved, with the coordinator down

Flooding hints to the fleet would let any one machine spend everyone's bandwidth, unless hints had rate limits, ordering and
storage on all 40,000. Telling only recent peers leaves out first contacts. So a moved machine tells six keepers that
anyone can compute from the roster: three in its depot, for when that is cut off, and three outside, for when the whole depot
is renumbered. Hints need no counter, because every candidate address is dialled and the credential decides.

The same keepers closed another hole. A re-vouch changes a credential without its machine. One that was offline and then
jumps over that block could get its credential only from a replica, so a hostile coordinator could keep it out.

## A machine does not wait for the tree for its own block

Routine blocks go down the tree in waves up to a second apart, which would have added that second to joins and rotations. So
a machine pulls the block that it waits for from the replica that answered it, and after a rotation it contacts its live
peers at once, which would otherwise send to the old key until their wave came. A joining machine also fetches the roster
while its admission is being sealed. In the simulated world, at 20 ms each way, that took a join from 420 to 380 ms; there
sealing takes no time and bandwidth is free, so those two gains were not measured.
