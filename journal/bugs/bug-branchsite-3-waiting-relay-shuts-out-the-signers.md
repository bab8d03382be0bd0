# A relay that waited for the signers closed the ports by which they reach it

**Found by.** The report branchsite-3.

**Showed as.** With the replicas dead, the wait never ended. No hidden depot could be called or heard of a revocation.

**Cause.** One function said both whether the machine may be an end of a circuit and whether it is a relay. The first must be false after a loss of state, and G6 wants the second to stay true.

**Fix.** A named relay opens its ports and carries calls for as long as it is a member. Its gate still judges both ends by all that it knows, and its own traffic still waits.

**Cost.** Until the signers answer, a relay may pass on the call of a machine whose denial it has forgotten. The callee's gate refuses that. For a relay that has lost every head, see [repath-3](bug-repath-3-relay-without-heads-stays-shut.md).

**Test.** `TestARelayThatWaitsForTheSignersCarriesCallsButNoTrafficOfItsOwn`, and `relays/waiting-relay-shuts-out-the-signers`.
