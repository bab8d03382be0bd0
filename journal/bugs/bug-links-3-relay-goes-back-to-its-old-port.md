# A relay that lost its last heads went back to its old port

**Found by.** The report links-3.

**Showed as.** With the replicas dead, the relay stayed a block behind and carried no call.

**Cause.** Any head that named ports replaced the stored ones, even a head from before those were given.

**Fix.** At such a head the relay listens at both sets of ports, and stores nothing.

**Cost.** After a move to a shorter branch, the lost branch's ports stay open until the log reaches the height that gave them.

**Tests.** `TestARelayThatHasLostItsLastHeadsListensAtItsNewPort`, and `relays/relay-goes-back-to-its-old-port`.
