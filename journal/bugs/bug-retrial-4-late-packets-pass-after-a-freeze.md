# retrial-4: a revoked peer's packets from the end of a freeze reached programs

**Found by** the report retrial-4.

**Showed as** packets that were sent 0.3 s before the end of a 3 s freeze, and passed in 8 of 24 freezes.

**Cause.** [The first fix](bug-whole-lead-1-paused-machine-answers-revoked-peer.md) measured a freeze by the oldest waiting datagram. On a quiet socket that cannot tell a frozen process from an idle one.

**Fix.** A timer runs every 0.25 s. If it is 0.5 s late, packets are held as before. An idle process runs its timers on time.

**Rejected.** A read deadline in place of the timer, since deliveries from other paths already use that to wake the reader.

**Cost.** Four wake-ups a second, until the socket has been quiet for three minutes. A stall of 0.75 s for want of a processor also holds packets for 0.25 s.

**Left.** A freeze under 0.75 s may go unnoticed. Packets that come to a socket that is bound to one address are not held.

**Packets that come by TLS** were left out at first. They lost the race to a lone revocation in 10 freezes of 10, and won it in 6 of 12 behind ten other revocations. They are now held by the same timer.

**Tests.** `TestAPacketFromTheEndOfAFreezeIsHeldButNoneAfterSilence`; `connections/late-packets-pass-after-a-freeze`, `connections/packets-by-tls-pass-after-a-freeze`.
