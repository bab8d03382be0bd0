# A traffic class made the agent forward queries to itself

**Found by** the report `wild`, on real processes.

**How it showed.** The LAN's short names failed, and streams went round until the limit.

**Cause.** The firewall replaced the priority that exempted the agent's own queries.

**Fix.** The agent diverts only datagrams for mesh names. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/traffic-class-loops-queries`.
