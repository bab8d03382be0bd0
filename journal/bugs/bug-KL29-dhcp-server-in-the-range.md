# KL29 A host lost its DHCP server to the mesh, and nothing said so

**Found by** a reading of the fence, by a model.

**How it showed.** The server was in the mesh's range, behind the default route. After the join no renewal was answered.

**Cause.** N10 has `join` refuse a host that uses part of the range, but only routes and resolvers counted.

**Fix.** DHCP servers count too (`daemon/leases.go`): from the current leases of systemd-networkd and NetworkManager, and from a renewal that enters the tunnel. `--exclude` then lets renewals through.

**Not chosen.** Letting ports 68 and 67 around the fence breaks N6, and needs a copy of the host's default routes on every machine.

**Cost.** `join` refuses on more hosts.

**Left.** The fence still drops renewals until the server is excluded. Another client that binds to its interface is not noticed. No real client was run.

**Tests.** `TestOnlyADHCPServerThatTheMeshWouldCutOffIsAClash`. From outside, `hosts/fence-drops-dhcp-renewal`.
