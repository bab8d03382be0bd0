# Beside wg-quick, mesh names failed and DNS over TCP hung

**Found by** the report `wild`, on real processes.

**How it showed.** Each diverted query timed out.

**Cause.** Answers crossed loopback from the resolver's address, which wg-quick's rule against spoofing drops.

**Fix.** Answers cross loopback from the host's own address, and no stream is taken. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/vpn-drops-diverted-answers`.
