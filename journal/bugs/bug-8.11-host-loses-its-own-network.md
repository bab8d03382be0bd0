# 8.11 The host lost its resolver, its containers, a peer or its callers

**Found by** independent testing of hosts and of the connectors, by models.

| How it showed | Cause | Fix |
|---|---|---|
| `join` cut a host off from a resolver in the mesh's range. | Only routes counted as clashes. | So do the resolvers in `resolv.conf`, and those behind systemd's stub. One at an address that a machine may have is left alone, since it may be meant. |
| Containers could not use their host's mesh address. | The fence dropped everything for that address from any other interface. | A bridge whose ports are all `veth`, and that has no gateway, is let in, unless the source is in the mesh's range. |
| A gateway at a peer's mesh address hid that peer. | A `throw` route kept the gateway out of the tunnel for everyone. | Only `rp_filter` needs that, and it asks from the host's address on that link. A rule for that source replaces the route. |
| A machine stayed on its standby modem, behind NAT, after the cable came back. | It kept any address whose interface was up. | It takes the address of the preferred route if it has lost that one before, or cannot be dialled. Following every change of route would move a server to a new uplink behind NAT. |

A lead from the same testing is mended too: an IPv6 address that a renumbering has deprecated is given up for its successor.

**Cost.** `join` refuses on more hosts, and names the `--exclude` that they need. A container on such a bridge can reach a service that listens only on the mesh address, as the host's programs can.

**Left (KL29).** The fence still drops a DHCP server in the mesh's range, since N6 allows no exception. The host is warned of such a network, and `--exclude` mends it.

**Tests.** `TestOnlyAResolverThatTheMeshWouldCutOffIsAClash`, `TestAMachineComesBackFromAStandbyLinkAndIgnoresANewOne`, `TestADeprecatedAddressIsGivenUpOnlyForAnotherOfItsKind`, and as root
`TestOnlyTheHostsOwnContainersReachItsMeshAddress` and `TestAPeerIsReachedThoughAGatewayHasItsAddress`. From outside: `hosts/join-cuts-off-resolver`,
`hosts/containers-on-host`, `calls/gateway-hides-peer` and `hosts/standby-link-is-kept`.
