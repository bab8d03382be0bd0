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

A gateway at a machine's address keeps ports 80 and 443 only if it answers there. Otherwise every host on a carrier with that gateway would lose that machine's web server for nothing.

Nor does it get them if the host has ever used that machine's web ports. Asking the machine whether it serves them would not do, since the network can drop the question.

## Wrong guesses

- Ports 80 and 443 of a gateway seemed little to give. But the network chooses its gateway's address: a router got a laptop's session cookie for a machine, and answered in its place, while the mesh worked.
- Reading `resolv.conf` twice a second seemed enough. A query in between had already chosen the mesh as its source, and its retries failed for 10 s. The files are now watched.
- That also showed that a connection from before the move would be rerouted to the uplink with its payload. Rule 739 keeps whatever has the mesh address as its source in the tunnel.
- A resolver was first judged by whether it is on the link now. A link that dropped for a moment would have handed it to the mesh for good. It is judged once, when it is first listed.

## What no host can tell

- A hostile network that takes a machine's address for its gateway, and answers on port 80, gets new connections to that port from a host that has never used that machine's. It looks the same as a login page. `status` names the ports.
- A gateway at the address of a machine that joined after the host's last head looks like one at an unused address, and gets every port.
- A login page at a machine's address that is not the gateway looks the same as that machine, and stays the machine's.
- An agent that starts on a link which holds its resolver's address takes the resolver for the network's.
