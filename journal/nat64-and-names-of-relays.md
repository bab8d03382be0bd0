# NAT64, and DNS names for relays

## The problem

The log holds IP addresses, and machines dialled them literally. On a mobile network with only IPv6, a machine reached no IPv4 relay or replica, and lacked a revocation after 60 s.
A relay behind one-to-one NAT whose public address changed was lost until two signers approved the new one. The cases are `devices-1` and `devices-2` in `e2e/outside/cases`.

## NAT64

| Option | Verdict |
|---|---|
| Synthesise addresses in the protocols | Not built. Replies are matched against a relay's addresses in four places, and machines tell each other the addresses that they see. Each place would have to know the prefix. |
| Translate only dials | Not built. It is a few lines, but every call would then go by TLS through a relay. |
| Translate in the sockets, both ways | Chosen. `sockets.OnWire` embeds an address, and `sockets.Unmap`, which every reader already called, takes it out. No protocol changed, and calls to public machines stay direct. |

The prefix is one value for the process, like the host's addresses. It is in force only while the host has no default route for IPv4, so other hosts send no query and pay one atomic load for each train of packets.
It is kept while the host is away, because Go reads `resolv.conf` again only every 5 s, and a returning handheld would wait that long.

With tayga in network namespaces, one run: a machine that left Wi-Fi had a sealed revocation after 0.9 s, and its first call took 0.16 s.
The router's announcement of the prefix (RFC 8781) is not read, so a host with a resolver of its own finds none.

## Names

The name is approved with the relay, in the part of the settings that agents of 0.9.1 skip. The relay could have announced its own public address, but it does not know that behind NAT, and the announcement needs a way to every machine.

Standing links dial the name. A call's datagrams need an address at once, on the agent's loop, so they take the last answer and start a new look-up. A timer that kept every name fresh was rejected: it would wake each handheld's radio, and 40,000 machines would ask for every relay.
The cost is that the first copy of a call after a move goes to the old address. In one run, calls worked again 4.6 s after the move.
