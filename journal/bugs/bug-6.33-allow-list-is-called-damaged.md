# 6.33 A host whose firewall lets in only some peers was called not ready

**Found by** independent testing of containers and connections, by a model. The second fix of 6.9 brought it.

**How it showed.** A host let in only db, and talked to it each second. `status` said not ready, and `doctor` failed.

**Cause.** The test's answers come from an address that no such list has, and only a peer's call cleared the verdict. The host's own calls did not, and an idle host had no way to.

**Fix.** The failed test is only a warning. "Not ready" now takes evidence: since the test began to fail, a peer's call or answer has arrived, and TCP has shown no sign of anything getting in (`kernel/selftest.go`).
Any acknowledgement of new bytes is such a sign. A closed port's refusal was one too, until [6.39](bug-6.39-rejecting-firewall-looks-ready.md).

**Cost.** A host that drops the whole mesh has only the warning until somebody tries TCP. Until then it looks the same as one with a list, since nothing shows whether a datagram was delivered.

**Later.** A host with a list was still called not ready if the only TCP since was from peers that are not on it. The fix of [6.40](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md) replaced these signs with the kernel's own count.

**Tests.** `TestAHostIsDeafOnlyIfTheKernelLetsInNothing`. `TestAFirewallThatDropsTheWholeMeshIsNamedAndAnOrdinaryOneIsNot` now tries a connection before it expects "not ready".
From outside, `connections/allow-list-is-called-damaged`, also with `udp` and `idle`, which failed before. `hosts/own-firewall-drops-mesh` only pings, and passes by the warning.
