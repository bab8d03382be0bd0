# contracts-2: two uplinks in one default route cut a host on a carrier's NAT off

**Found by** the report contracts-2.

**Showed as** a `join` that refused the uplink's own network, and a machine that stopped answering its gateways' ARP.

**Cause.** The agent read one gateway and one interface from each route. The kernel lists several next hops in another attribute, and may name only a next hop object. Default routes outside the main table did not count either.

**Fix.** A route counts once for each next hop. A default route in any table counts if its gateway is in the mesh's range. Another VPN's exit route has no gateway, so its network is still a clash.

**Cost.** One more netlink request for a route that names only a next hop object. With `nexthop_compat_mode=0`, a change inside such an object is seen only at the next change of a route or an address.

**Tests.** `TestEveryFormOfDefaultRouteNamesItsCarriersGateways`; `field/two-uplinks-hide-the-carriers-gateway`.
