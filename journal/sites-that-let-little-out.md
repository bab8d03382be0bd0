# Sites that let little out

Field trials of 0.8.0 found three kinds of site that could not use it: one with only a proxy, a van on a carrier's NAT, and a host with only IPv6.
Only the chosen designs were built. `e2e/hosts/sites_test.go` and `calls/ipv6-host-cannot-call-dual-host` run them on real namespaces.

## A proxy

The proxy lies beneath `Env.Dial`, so no role knows of it. `x/net/http/httpproxy` reads the variables, and `net/http` writes and reads `CONNECT`.

| Option | Verdict |
|---|---|
| Only the proxy, as browsers do | A depot's own links would need `NO_PROXY`, and a dead proxy would cut off a site that has a direct way. |
| Direct first | The first plan. A firewall that accepts a connection and then blocks it would win every race. |
| Both, with the proxy first unless the address is private | Chosen. The second way starts after 0.3 s, as a name's second address does. |

The error of a failed dial wraps only the direct failure. A proxy that refuses connections would otherwise make `fleet` and a starting signer take every machine for stopped.

## A carrier's NAT in 100.64.0.0/10

Traffic already worked there. What failed was the refusal to join, the warnings, and the lease.

| Option | Verdict |
|---|---|
| Exclude the uplink's network by itself | Rejected. Whoever runs a LAN's DHCP could then have any part of the mesh sent in clear. |
| A mesh range for each network | It changes the formats, and helps no existing network. |
| Keep the fence, and call the uplink's network no clash | Chosen. Two fixed rules let DHCP pass. |

A resolver in the range still needs `--exclude`. Its answers come to any port, so letting them in would let a LAN speak with a mesh address.
The rule for gateways skipped any address with the whole /10 and no prefix route, taking it for the mesh's own. Some carriers lease exactly that, so it now goes by the interface.

## IPv6-only and dual hosts

A relay with an address of each version joins them. Without relays the caller needs the callee's second address.

| Option | Verdict |
|---|---|
| A second address in the roster | It changes pages that agents of 0.8.0 read. |
| A hint with the usual keepers | They mostly have the version that the caller lacks. |
| A hint with the next three machines of the other version | Chosen, within 512 slots. Without that bound, the first IPv6 machine in a fleet of 40,000 would be dialled by all of them. |
