# The fence and its repair

Three faults were shown on 0.5.0 in namespaces. On a LAN in 100.64.0.0/24, a datagram for a peer reached a stranger in clear. An interface
that lost its address or route, or was deleted, stayed so. A saved ruleset was refused at boot, because its rules named the interface by index.

## The leak

The fence filtered only what came in. What went out depended on routes, so any closer route won, and a socket bound to a device needs none.
One drop rule at postrouting covers sent, bound and forwarded packets. With that rule taken out, the test's stranger received packets again.

A drop alone would leave the machine without its peers on such a LAN, so a routing rule puts the mesh ahead of the main table. That has a
trap: with a strict `rp_filter`, Linux ignores ARP requests from a gateway whose address is routed to the tunnel, and the host goes offline.
Gateways therefore get a `throw` route. The first test of this passed without that route. It failed as it should once the gateway
asked from its own address in the range, and before the machine had spoken.

0.5.0 spared any part of the range that had a closer route. DHCP can push such a route, so now only `--exclude` spares it. Fencing
only the low addresses, which machines really have, would have kept cloud resolvers working with no flag. It was not chosen, because the
promise would then depend on the size of the fleet. The price is an upgrade step. `join` refuses instead of warning, since the operator may be
logged in from the network that it would cut off.

## A saved ruleset

Naming the interface by a string mends the boot. A reload while the agent runs still fails, because the file names a table that the agent
owns, and `systemctl restart nftables` would then leave the host with no rules.

| Option | Cost |
|---|---|
| No owned table, and repair after a flush | A gap at each flush, and no fence for as long as the agent is paused |
| Rename the owned table every second | Constant churn, and a reload within that second still fails |
| End its name in a space, which nft prints but does not read back | Rests on nft's printing. JSON keeps the space, so a JSON file loads only while the agent is stopped. |

Only the third was built, and tried only with nft 1.0.6. The saved copy is another owned table, which goes when nft exits. Without the space the test's reload fails.

## Repair

Restarting the role would have rebuilt everything, but it drops every peer and cannot tell `fleet` why it is down. Instead the function that
sets the interface up is repeated after each netlink event, and writes only what differs. From the damage to the first answered ping, five
times each, on a busy host:

| Damage | ms |
|---|---|
| Address flushed | 4 to 114 |
| Route deleted | 5 to 10 |
| Set down | 4 to 5 |
| Deleted | 4 to 6 |

Looks are at least 100 ms apart. Not tried: systemd-networkd, NetworkManager, firewalld, or renewing a lease from a DHCP server inside the range, whose packets the fence drops.
