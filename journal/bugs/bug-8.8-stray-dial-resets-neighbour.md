# 8.8 A dial for another depot reset a neighbour's tunnel

**Found by** independent testing of hosts, by a model.

**How it showed.** Two depots used the same private addresses. While a machine tried one in the other depot, it lost its pings to the neighbour at that address.

**Cause.** The dialler greeted whoever answered. The neighbour let it in and began a new session, and the dialler, seeing the wrong slot, kept the old one.

**Fix.** TLS has proved the answerer's identity before the greeting. If that is a live peer's in another slot, the dialler hangs up. No cost.

**Tests.** `TestADialThatReachesAnotherPeerLeavesItsSessionAlone`. From outside: `field/same-lan-addresses`.
