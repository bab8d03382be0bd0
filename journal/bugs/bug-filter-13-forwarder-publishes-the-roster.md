# A member that served DNS to its LAN gave guests the fleet's names

**Found by** the report `filter`, on real processes.

**How it showed.** A guest read 20 of 20 names by reverse look-ups.

**Cause.** The diversion also took the queries that dnsmasq sent for other hosts.

**Fix.** Reverse look-ups are not diverted, and queries about the mesh that arrive from other hosts are refused before any resolver sees them. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5NamesResolveThroughSystemdResolved`, and `names/forwarder-publishes-the-roster`.
