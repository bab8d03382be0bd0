# Verified names

Since 0.10.1 the agent [takes fewer queries](taking-fewer-queries.md) than this page describes.

## The problem

No program could reach a machine by name, but through the SOCKS proxy, and that asked a replica. The roster's bindings hold 8 bytes of each name's hash, so a machine can answer by itself.

A first version (a2454cdd) answered at `100.64.0.0` and told people to list that address first in `resolv.conf`. musl asks all listed servers at once, and resolved 2 of 200 mesh names. `dig` and Node got REFUSED for other names.

## Getting the queries of a host with a plain resolv.conf

The aims: no mesh name leaves while the agent runs, and no end of the agent leaves the host without DNS. Only the last option was built.

| Option | Verdict |
|---|---|
| Rewrite `resolv.conf` | A kill or a power cut leaves it pointing at nothing, and keeping the old servers behind ours leaks through musl. DHCP clients write it too. The service is not root, and network namespaces share the file. |
| Mount a file over it | It needs CAP_SYS_ADMIN, outlasts a kill, and makes DHCP clients' renames fail. |
| An NSS module | It does nothing for musl, Go, Node's resolver or `dig`. |
| DNAT of all DNS, in a table that dies with the process | It switches connection tracking on for the whole host, which a relay pays for. A frozen agent takes all DNS with it. |
| NFQUEUE | The first choice on paper. The first kernel that we tried was built without `nft_queue`. |
| Pick queries by name in nftables, and swap their addresses | Chosen. |

Swapping source and destination delivers a query to the host itself, and keeps the resolver's address in the packet. So there is no state, no list of resolvers for UDP, and no moment after a change of network in which a name leaks.
Queries are turned after the firewall and answers before it. With the opposite order, a firewall that drops invalid packets or limits outgoing ports would see half of two connections.

nftables compares only at fixed offsets, so there are 198 rules: the domain at each of 128 offsets, a single label of each length, and the reverse zone. They cost only packets to port 53.
A rule that diverted every longer datagram was dropped, since other VPNs use that port. Streams cannot be picked by name. All those to the listed resolvers go through the agent, which copies the messages that are not its own.

systemd-resolved is told by D-Bus as well, since glibc may reach it without a packet, and it sends no single label upstream. An agent in another network namespace does not register, because its interface's number would mean another interface.

## What a second reader found

Each was shown on real processes, and has a test in `e2e/hosts/names_test.go`.

| Fault | Cause | Fix |
|---|---|---|
| With a DNAT rule for port 53, as Docker makes for a resolver in a container, mesh names and the LAN's short names timed out. | A packet keeps its connection across loopback, and the kernel translated the turned query again. | The query is turned only to be routed, crosses loopback as it was, and is turned on arrival. |
| A frozen agent hung glibc, until the test gave up after two minutes, on an answer that needs TCP. A host with `use-vc` would have no DNS. | The kernel accepts connections for a frozen process. | Streams and short names are taken under a lease of 5 s, which one datagram a second renews. |
| With systemd-resolved, members named `wpad.example` and `bank.example.com` got those names when the resolver denied them, and one named `lan` hid the LAN's `lan.example`. A frozen agent stalled each failing look-up for 10 s. | `mesh.internal` led the search list, which resolvers add to any name and containers copy. | Only hosts whose glibc calls systemd-resolved directly get a search domain. It is `short.mesh.internal`, which has no name with dots. |
| `dig +tcp @RESOLVER` sent a mesh name to a resolver that was not listed. | Only listed resolvers' streams were taken. | The rules for the domain also see segments, and the kernel resets that stream. |

A watchdog that only queries arm would need no timer, but it would take a slow resolver for a frozen agent, and so leak names.

## What the table costs

One TCP stream between two TUN agents, on three cores of a host with a load of 140. Each build had nine runs of 1.5 GB, in three alternating rounds.

| Build | Median Mbit/s | Range |
|---|---|---|
| Before names | 2,117 | 1,848 to 2,256 |
| The first table | 2,066 | 1,819 to 2,191 |
| With the lease and the turn on arrival | 1,893 | 1,718 to 2,519 |
| The same with `--dns off` | 2,183 | 1,917 to 2,283 |

The ranges overlap, so a quiet host must settle whether the cost is as high as a tenth. A datagram on loopback, which passes all four hooks, took about 0.5 µs more than its 4.2.
Comparing ports before protocols gained nothing that showed through the noise, and was dropped.

## Short names

A query for `wms.corp.example` does not say whether a person typed that or a search list made it. Denying it would break the LAN's own name for the same host, so the search list goes first.
A member could name itself after a replica's or the proxy's short name, and so cut machines off. Those names stay with the host's resolver.

## Labels

A name with dots keeps them. `till-7` for `Till 7` was rejected: a machine that is really called `till-7` would take the label over, without the right to the first one's tags. The hash cannot be taken over.

## The search

A map would cost each machine megabytes at 400,000 machines, and upkeep at each block. A shelf of 2,048 slots instead gets a column of 6 KiB at its first search by a field. The lab's agents never search by name.
These are medians in µs at 400,000 machines, from three alternating runs on a host with a load of 40.

| | A member | Nobody | Over UDP |
|---|---|---|---|
| Columns, and reading every patch | 77 to 91 | 128 to 159 | 115 to 133 |
| With one byte of each patch's key beside the patches | 14 to 24 | 22 to 32 | 48 to 57 |

The first benchmark had no patches, and so showed 12 µs and hid that cost. A second byte in the column had taken it there from 47.
