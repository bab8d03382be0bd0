# A narrow firewall on loopback broke the LAN's short names and DNS over TCP

**Found by** the report `filter`, on real processes.

**How it showed.** They timed out, while `status` said that names worked.

**Cause.** The agent took those queries, and the firewall dropped them on the way. Mesh names still fail there, and `status` says so.

**Fix.** The agent diverts only datagrams for mesh names. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/firewall-breaks-the-lans-names`.
