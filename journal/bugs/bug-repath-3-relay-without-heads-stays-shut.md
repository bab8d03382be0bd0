# A relay that had lost its heads kept its ports closed

**Found by.** The report repath-3.

**Showed as.** With the replicas dead, the relay stayed at height 0. No hidden depot could be called or heard of a revocation.

**Cause.** Only the head said which ports to open, and those that had the head could reach the relay only at those ports.

**Fix.** A relay keeps its ports in the file `relay-ports`, and takes links at them while its head is too old to name it. It carries calls only once a head does.

**Cost.** One more small file on relays. A relay that loses that file too must get a head at its own port or from a replica.

**Test.** `TestARelayThatHasLostItsHeadsListensAtItsPorts`, and `relays/relay-without-heads-stays-shut`.
