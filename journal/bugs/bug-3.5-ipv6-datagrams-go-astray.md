# 3.5 Beside IPv4 traffic, datagrams for IPv6 peers went to wrong addresses

**Found by** independent testing of the connectors, by a model.

**How it showed.** A machine that uploaded to an IPv4 peer lost 7 to 100% of its pings to IPv6 peers. The datagrams left for addresses made of two peers' halves.

**Cause.** wireguard-go's bind copies the destination into a pooled slice before it restores that slice's length.

**Fix.** The tunnel's own bind ([3.4](bug-3.4-noise-ends-the-reader.md)) passes each destination by value. No cost.

**Tests.** `TestPeersOfBothIPVersionsEachGetTheirOwnDatagrams`, which needs root for several IPv6 addresses. From outside: `calls/ipv4-traffic-cuts-ipv6-peers`.
