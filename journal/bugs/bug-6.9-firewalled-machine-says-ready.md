# 6.9 A machine whose firewall dropped the whole mesh said `ready`

**Found by** independent testing of hosts, by a model. The first fix made it a warning.

**Cause.** The test with a datagram also fails behind a firewall that tracks no connections, where programs may work well, so it could not decide readiness.

**Fix.** The agent then tries TCP too, and counts the peers' connections that programs answer. If neither answer gets in and no connection has, `status` says not ready, `doctor` fails and `fleet` lists the machine (`kernel/selftest.go`).
The agent does not overrule the firewall, which is the administrator's.

**Cost.** It takes about 16 s to show. It also called working hosts not ready, until [6.33](bug-6.33-allow-list-is-called-damaged.md).

**Tests.** `TestAFirewallThatDropsTheWholeMeshIsNamedAndAnOrdinaryOneIsNot` in `e2e/hosts`, which now asks for both states. From outside, `hosts/own-firewall-drops-mesh`.
