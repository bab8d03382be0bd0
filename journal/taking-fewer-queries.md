# Taking fewer queries

## The problem

[The first diversion](verified-names.md) took every name of one label, every reverse look-up in 100.0.0.0/8, every name with `mesh.internal` anywhere in it, and every stream to a listed resolver. It passed on what was not the mesh's.
Three reports found 17 faults in names. Most had one cause: for the queries that it passed on, the agent was a resolver of its own, with another source address, fallback, limit and way through the firewall.

The rules now are that an outside name resolves exactly as without the agent, and that a mesh name gives its member or fails.

## What is still taken

| Query | Verdict |
|---|---|
| A datagram for a name that ends in `mesh.internal` | Taken. The kernel can tell that it is the mesh's. |
| The same with a domain of the search list added | Taken, and denied. glibc sends it after any failure, and a network with a wildcard would answer for a revoked machine. Servers' own names are exempt. |
| A stream | Not taken, since its name comes after its handshake. One that asks for a mesh name is reset. |
| A name of one label | Not taken. See below. |
| A reverse look-up | Not taken. Any resolver on the host would publish the roster with it. It still works at `100.64.0.0`, and through systemd-resolved. |

So the diversion forwards nothing. The lease, its pulse, the exemption of the agent's sockets and the list of resolvers are deleted. The test pauses the agent while it compares outside names, which shows that the agent has no part in them.

## Short names

These options were weighed on paper.

| Option | Why not |
|---|---|
| Hand a query that is not the mesh's back to the kernel, with its source | That mends the LAN's names while the agent runs. It needs the lease, and a firewall on loopback still drops the query. |
| Remember the short names that members have had | That mends a revocation of a name that this host has used. Without a roster, the agent must still fail all the LAN's names or pass on a member's. |
| Offer them only without a search list | The list comes first, and any network can give one. `ssh wms` would mean a member at home and a stranger in a hotel. |

No option meets both rules on a host's resolver, so short names remain only where nothing but the mesh can be meant: the SOCKS5 proxy, forwards and `ping`. An operator can still put `short.mesh.internal` in the search list.

## The way through the host

- Answers used to cross loopback from the resolver's address, and wg-quick drops that. They now cross with their addresses swapped, between the last hook of postrouting and the NAT of prerouting.
- A NAT may change the port as well as the address. The packet remembers the address, and had no room for the port. `notrack` would avoid the NAT, but firewalls that let out only `ct state new` would drop the query. A map in nftables would be state. The port now travels in the DNS header's count of questions, which is always one.
- A first rule copied just the port. It worked, but `nft` printed it in a form that it refuses to load, and so a saved firewall was lost whole. The rule copies four bytes.

## What still fails

- A host with no route to its IPv6 resolver sends no packet to divert. `status` says that look-ups fail, and `nameserver 100.64.0.0` mends them, as it does `use-vc`. IPv4 has [a route of last resort](bugs/bug-filter-16-names-fail-without-a-route.md).
- An outside name of the form `X.mesh.internal.DOMAIN`, with DOMAIN in the search list, is denied unless it is a server's. The packet is the same as a mesh name's.
- A container's own search list is unknown to the agent. It denies the longer name if the mesh name is a member's or has just failed. With `ndots` above 2 the list comes first, so a name that no member has goes on to the host's resolver. So does any name with a domain from `LOCALDOMAIN`.
- A stranger who splits a query over TCP segments, or uses a CNAME, may get a recursive resolver on a member to confirm a name that the stranger has guessed (inferred).
- A cut-off machine keeps its name until it is revoked, since the roster does not say who vouched for it.
