# A guest network got a laptop's web requests for a reinstated member

**Found by** the report `doubts`, on real processes.

**How it showed.** The gateway had a revoked machine's address. That machine was reinstated while the laptop was offline, and the gateway read a request for it.

**Cause.** The address of any ended machine counted as free, and a gateway at a free address got its web ports unasked.

**Fix.** No address is free. A gateway gets nothing before `agent login-page`. See [visited networks](../visited-networks.md).

**Test.** `TestAnAddressInTheRangeGoesToTheNetworkOnlyDuringALogin`, and `field/guest-network-gets-a-reinstated-members-requests`.
