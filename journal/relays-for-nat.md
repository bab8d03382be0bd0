# Relays for machines behind NAT

## The problem

Of 37 pairs behind kernel NATs of five kinds, 0.8.0 connected 7. This is the first of three steps: relays alone. All 37 pairs now connect,
7 of them after every replica and signer is killed. [The manual](../docs/relays.md) has the figures.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How TLS crosses the relay | `Env.Nest` runs a link inside another link's frames. `circuit.Ends` puts that behind `Dial` and `Accept`, beneath the guard. | Splicing raw TCP by a ticket needs a second protocol at the lobby, and puts the relay's decisions outside the simulation. |
| Links to the relay | One for each end of each circuit. Closing a link is the only teardown, so a revocation, a crash and a removal are one case. | One link for all of a machine's circuits saves handshakes, and needs flow control and liveness for each circuit. Step 2 removes the handshakes anyway. |
| Standing links | The overlay's own spares. The relay reads each one's depot from the roster. | Reporting the slots beneath a root needs a message, and a rule for believing it. |
| The way down the tree | To the callee if it has a link here, and otherwise to the machines that have a brood. | Flooding makes every leaf pay for a call to a machine that is off. The exact ancestors cost a walk over the roster. |
| WireGuard's endpoint | A stand-in address for each *peer*, which the bind turns into a path. | A stand-in for each circuit was the first plan. Two calls that cross then give the ends different endpoints, which defeats the tunnel's handling of crossed handshakes. |
| Crossed calls | A peer keeps its last two circuits, and is heard on both. | With one, each end closes the circuit that the other has chosen. |
| When UDP starts | Traffic starts on the link, and moves after two knocks. | Waiting for UDP adds a timeout for those without it, and needs WireGuard's socket before there is a peer. |
| Datagrams from links | A read deadline wakes the socket's one reader. | A second receive function was written first. WireGuard gives each one 8 MiB of buffers, on every machine. |
| Who is served | The relay's full gate, on a credential in the call. | The guard's test for readers lets in a machine that is denied or cut off. |
| Port 443 | The operator grants the capability on relays. | Putting it in the unit widens every agent's privileges. |

Only the chosen forms were measured. Calls through roots were not compared with registering every machine.

Two mistakes were found by reading, before any run showed them. A relay that had failed went to the end of the whole list, behind relays that the
callee's depot does not use; it now moves only within its group of three. And any greeting stopped the search for another relay, so a relay that posed
as the callee could hold up a call. `TestARelayCannotPoseAsTheCallee` covers that.

## What it costs

A cold relayed pair takes 19 round trips, against a target of 6.3. By count, about 4 are the direct dial's lead, 5 the two links to the relay, 1 the ring,
5 the nested contact, and 4 WireGuard's handshake and the ping. A relayed stream ran at 91% of a direct one, by medians of three noisy runs.

## The plan for steps 2 and 3

Nothing here needs undoing. The nested contact stays as the slow path for proofs, refusals and callers without UDP.

**Step 2, a contact in datagrams.**

1. Keep one small reader on WireGuard's port while the engine is stopped. `reservePort` already holds that socket. Step 1 did not need it, since knocks follow `AddPeer`.
2. Give the new datagrams types beside the knock's in `circuit/lane`. `pathBind` and `forwarder.forward` already sort datagrams by type before WireGuard or a route sees them.
3. Carry the call's datagram and the caller's observed address down the tree in a new kind beside `wire.Ring`. `Relay.Ring` has the routing, the limit and the check for copies.
4. Let `exchange` make a pair of routes from two datagrams, with an idle limit in place of the links. `line.origin`, the cookie and `Forwarder.SetRoute` stay as they are.
5. End the contact in `contact.check` and `peers.add`. Start it from `want.pursue`, and give `detour` a lead as the direct dial has now.
6. Send to the relay before the peer, or Linux's NAT changes the port.

**Step 3, paths.**

1. Give every peer a stand-in while relays are named, and let a `lane.Path` with no tag be a direct address. `SetPaths` then changes the path with no new handshake.
2. Probe the direct path with knocks under a key from the contact, only while traffic flows. Move on an echo, and keep the circuit as the second path.
3. On silence, try the second path before a new contact. That replaces `planDetour`'s rule that a relayed pair stays relayed, and its 2.4 s for a caller without UDP.
4. Move an end back from UDP to its link when echoes stop. Today that takes a new circuit.

Also left: `HTTPS_PROXY`, metrics and a limit on bandwidth for relays, `doctor`'s warning about too few live relays, and hails and keepers through relays. Those two can dial `circuit.Address`.
