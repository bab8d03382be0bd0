# Where the host's NAT changed port 53, mesh names left the host

**Found by** the report `wild`, on real processes.

**How it showed.** A member got NXDOMAIN, and the outside resolver logged its name.

**Cause.** Queries were picked after the NAT, by port 53.

**Fix.** They are picked before it, and carry the translated port in their own header. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/redirected-port-leaks-mesh-names`.
