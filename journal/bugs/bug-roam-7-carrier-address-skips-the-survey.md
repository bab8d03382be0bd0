# On a carrier in the mesh's range, a handheld kept its peers through changes of network

**Found by** the report `roam`, on real processes.

**How it showed.** It exchanged datagrams for up to 1.3 s with a server that was revoked while it was offline.

**Cause.** The way out of the host was refused if its address lay in the mesh's range, to rule out the mesh address. So the agent took itself for offline throughout, and noticed no outage.

**Fix.** Such an address counts if it is on the link by which the route leaves.

**Test.** `field/carrier-address-in-mesh-range-skips-the-survey`.
