# tally-8: a paused machine sent its queued packets to a peer that was revoked meanwhile

**Found by** the report tally, under load.

**Showed as** 20 of 20 packets that reached the revoked peer after a freeze of 7 s, in 3 of 7 runs. Programs had sent them after the revocation.

**Cause.** [The hold after a freeze](bug-whole-lead-1-paused-machine-answers-revoked-peer.md) covered only packets that arrive. Those in the device's queue raced both the revocation and the agent's look at its clocks.

**Fix.** Outgoing packets share that hold. Whichever runs first notices the freeze, and WireGuard takes no packet for 0.25 s.

**Rejected.** Waiting where the device hands packets over. The userspace stack sends while it holds a lock that a removal needs, so a revocation could have waited for the hold.

**Cost.** After a freeze, outgoing packets wait 0.25 s, and those above a peer's share of WireGuard's queues are dropped meanwhile.

**Left.** As for packets that arrive: a freeze under 0.75 s may go unnoticed, an agent that needs over 0.25 s to act loses the race, and an agent that listens only on loopback holds nothing.

**Tests.** `TestPacketsThatProgramsSentDuringAFreezeGiveWayToNews`; `connections/paused-machine-sends-to-revoked-peer`.
