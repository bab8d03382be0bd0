# A visited network in the mesh's range

## The problem

A guest network or a carrier may number itself from 100.64.0.0/10, and most begin at 100.64.0.1, as the mesh does. In 0.9.1 the mesh took every such address.
A machine got the laptop's DNS queries, no login page opened, and a host with a strict `rp_filter` ignored a router whose ARP requests did not come from the gateway's address (0 of 40 pings).

A packet for such an address does not say which of the two it is for. No rule is right for every packet, so the question is how little to give the network.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Exclude the uplink's network | A carrier's lease of the whole range would send all mesh traffic out in clear, and any DHCP server could ask for that. |
| Exclude the gateway and resolvers | Everything for the machine with that address would leave in clear. It is often the first machine, and so a server. |
| Give the network's hosts other addresses by NAT | A login page's redirects and DNS answers name the real ones. |
| Spare single services | Chosen. `docs/networking.md` lists them. |

A gateway never gets ports 80 and 443 if the host has ever used that machine's web ports. Asking the machine whether it serves them would not do, since the network can drop the question.

## Wrong guesses

- Ports 80 and 443 of a gateway seemed little to give. But the network chooses its gateway's address: a router got a laptop's session cookie for a machine, and answered in its place, while the mesh worked.
- Reading `resolv.conf` twice a second seemed enough. A query in between had already chosen the mesh as its source, and its retries failed for 10 s. The files are now watched.
- That also showed that a connection from before the move would be rerouted to the uplink with its payload. Rule 739 keeps whatever has the mesh address as its source in the tunnel.
- A resolver was first judged by whether it is on the link now. A link that dropped for a moment would have handed it to the mesh for good. It is judged once, when it is first listed.

## Two runs that no host can tell apart

At first a gateway that answered on port 80 got that port unasked, and one at an unused address got everything. Take a laptop whose head says that `wms` is 100.64.0.1, on a network with that gateway which passes nothing until a login.

1. The browser is redirected to the login page, and sends a SYN to 100.64.0.1:80.
2. A program calls `wms` by a saved address, and sends a SYN to 100.64.0.1:80.

The laptop has the same head, routes and packet in both. MO5 wants the first on the link and the second in the tunnel. The same holds for an address just beyond the head's last: a machine may have got it while the laptop was offline, which is just when it needs a login page.

| Evidence that might tell them apart | Why it does not |
|---|---|
| The mesh does not work | The network decides that. |
| The address came from the network's DNS or a redirect | The network decides that too, and the route then serves every program. |
| The address came from a mesh name | Programs also keep addresses. |

The two mistakes differ. In the tunnel, the first run's request reaches a verified member or nobody, and a person sees that no page opens. On the link, the second run's secrets reach a stranger, and nobody sees it.
So the default is the tunnel, and `agent login-page` supplies the missing fact for five minutes. That deleted the probe of the gateway's ports. The price is one command, and `status` names it once the machine is stale.

## A gateway at an address that no machine has

The command was at first needed on every network below about 100.69.0.0, which is most of them. That broke MO5 where nothing was at stake: the page stayed shut at a revoked machine's address, and at 100.64.9.1 in a mesh of four (`login-page-where-no-machine-is`).

Such a gateway now gets ports 80 and 443 unasked. Addresses go out in order, so the head shows which have ended. Those that go out next stay with the mesh: 128 and an eighth of all so far.
That margin is a judgement and no proof. To get a request, a network must choose the address of a machine that joined beyond it since the laptop's last head, and the laptop must call that address without a mesh name.
Giving it the whole link, as before, would have spared it that choice. With no margin, it would only have to pick the next address.

## What still no host can tell

- Addresses over 262,144 beyond the head's last are taken for unused. At 2,000 admissions a day, a laptop must be away for four months before that is wrong.
- A query to port 53 of a machine whose address the network's resolver has goes to the network. Queries for the mesh's own names never do.
- A login page at a machine's address that is not the gateway looks the same as that machine, and stays the machine's.
- An agent that starts on a link which holds its resolver's address takes the resolver for the network's.

## No margins

Both margins above were shown to leak. A reinstatement gives an ended machine's address back, and a reserved range moves the next address by any distance. Mending each would have left a guess, so both are deleted: before `agent login-page`, the network gets no address. Every login page in the range now needs the command.

The resolver cannot wait for a command, since it is needed for as long as the host stays. `getent` and `dig @MEMBER` send the same packet to it, so again no rule is right for both.

| Option | Verdict |
|---|---|
| Try the member first | The network can drop the tunnel, and then gets the query. |
| Route ports 53 and 853 to the uplink, as before | Anything that is sent there leaves in clear, mesh names in streams too. |
| Leave them in the tunnel, and have the agent ask the network | Chosen. Only well-formed queries for outside names leave. Sockets that are bound to the uplink, as systemd-resolved's are, go straight there. |
| Keep the address for a machine whose DNS server this host has used | Chosen too. It is the only evidence that the network cannot forge. The agent's own look-ups still go to the network, so that it finds its relays. |

What remains is a host's first query ever to a member whose address the network has given its resolver.

## A stopped agent (porch-8)

While the agent is stopped, the host resolves nothing by such a resolver. That was left. The host then sends the same packet in two runs: a program asks the network's resolver, or it asks a member that has that address, perhaps since after the agent stopped.
Only the running agent can refuse mesh names and other payloads, and a hole that outlasted it [did leak](bugs/bug-porch-3-crash-sends-queries-in-clear.md).
