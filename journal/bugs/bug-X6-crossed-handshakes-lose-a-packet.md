# X6: crossed handshakes lost a packet, and a lost response cost a new contact

**Found by** `TestCrossedContactsLoseNothing`, which failed once in 17 runs of its package, and by tracing late exchanges in the lab. Both fixes come from a2454cdd.

**Cause.** A restart of crossed handshakes flushed WireGuard's packets, and then sent the held copies. A packet from the peer in between discarded those.
Separately, a copy of an initiation was dropped even if the response to the first had been lost, so the pair was silent for 3 s.

**Fix.** Dropping the session and sending again are one step under the tunnel's lock. A copy of an initiation gets the same response again.

**Cost.** A peer keeps one response of 92 bytes.

**Tests.** `TestALostResponseCostsNoNewHandshake` and `TestWireGuardGetsNoCopyOfAResponse`. No test forces the order that lost the packet.
