# A briefly paused machine took a revoked peer's queued packets

**Found by** the first lead of the report whole, which had seen it twice under load.

**Showed as** 20 of 20 packets that reached a program after a freeze of 3 s, though they were sent after the revocation. A freeze of 7 s did not show it in one run.

**Cause.** The packets and the denial waited in different sockets, and the packets were quicker to handle. Only a pause of 5 s counts as a wake.

**Fix.** If the kernel's stamp shows that WireGuard's socket was left unread for 0.5 s, its packets wait another 0.25 s. A shorter wake was rejected, since a machine that is short of processor time would redial every peer.

**Cost.** Each such freeze lasts 0.25 s longer for traffic.

**Left.** A revocation that has not arrived by then is enforced when it does, as after any delay on the network. What programs sent during the freeze [is now held too](bug-tally-8-paused-machine-sends-to-revoked-peer.md). An agent that listens only on loopback has no stamps.

**Tests.** `TestPacketsThatWaitedOutAFreezeGiveWayToNews`; `connections/paused-machine-answers-revoked-peer`.
