# A wait states only what it observed

## The problem

`revoke --wait` used to call a machine "off" and excuse it. That took three guesses: its site from its /24, whether a poll had reached it from its rank in the tree,
and whether it still followed a revoked parent from a timer of 25 s. Each round mended one guess and broke another.
In 0.9.1 one reused DHCP address failed every wait (promise-1), departures in one depot failed waits about another (waited-1), and running machines were still called off (waited-2).
No server can tell a machine that is off from one that is cut off, so the claim itself had to go.

## The design

A machine has confirmed, is behind, or was not reached. A wait fails for one that is behind, or for a site with no answer. The machine signs its site with each answer, and the server stores it.

| Question | Options | Choice |
|---|---|---|
| What names a site? | The subnet alone merges all sites that use 192.168.1.0/24. The router's hardware address alone merges all that use one VRRP group. The public address needs a relay, and changes with the uplink. A setting is forgotten. | A hash of the subnet and the router's hardware address. A host on a point-to-point link has no neighbours, and signs none. |
| How does it travel? | A new kind of message is not relayed by agents of 0.9.1, and the report has no spare bits. | A second record in the shape of a report. It doubles the bytes and signatures of an operator's poll. |
| When does a server learn it? | Polling after each join would cost every machine a message for each of 15 servers. | With the polls that it makes anyway. |
| Where is a machine that has never answered? | Putting it with the machines that sign no site was the first plan. Then one laptop that was off at a server's first poll forms a site alone, and fails every wait: promise-1 again. | In its depot as a whole. |

## What it costs

- A wait can succeed while running machines behind a hung parent lack the revocation. It counts and names them.
- A server that has never heard a site does not know that it exists, so the rest of the depot answers for it.
- After a router is replaced, machines that stay off form a site with no answer, until they return or are revoked.

None of this was measured on a large fleet.
