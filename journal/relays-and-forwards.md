# Relays that pass on a cut, and forwards that keep to a machine

## Resets

On 0.5.0 a download that was cut in userspace mode ended like a whole one. Reading the code and gVisor's found four ways:

| Way | Remedy |
|---|---|
| `gonet` hides the endpoint, so closing a mesh connection always sent a FIN. | The stack dials and accepts by itself, and keeps the endpoint. |
| When the agent is killed, the kernel closes its local sockets cleanly. | Every relayed socket lingers for zero seconds from the start. Only a clean end of both directions undoes that. |
| TCP reports a reset once. If the relay's writer takes it, the reader finds an end of file. | At an end of file on a dead connection, the reader asks whether a write has failed. |
| The tunnel stopped before the stack, so the stack's resets never left. | The device closes first, and a ping behind its last packets shows that they have arrived, within 250 ms. |

A revoked peer's connections only stalled. The tunnel cannot tell a revocation from a rotation, so the daemon cuts them, by the agent's reason for the removal.

We first meant to cut a relay as soon as either socket was dead. That would have cut whole downloads: a service that has
written everything and closed is forgotten by its kernel after a minute, while a slow client may still be reading. So a relay
looks for a dead side only after one direction has ended, and then closes the other cleanly.

## Dead connections

The stack sent no keep-alives, so an exposed port kept a vanished caller's connections for good. It now probes every 15 s, as Go does
on local sockets. That leaves a full port shut for two minutes, so at the limit the caller that holds the most gives way, as on links.
The price is that a peer with an open connection is never idle.

## Forwards

| Option | Why not |
|---|---|
| Resolve the name at each connection, as SOCKS5 does | A name can be taken by another machine once its holder is out. |
| Write the identity into the settings | `configure` and `join` may run before the agent can ask anyone, and `agent run --forward` saves nothing. |
| Bind at the first connection | That may come after the address has been reused. |
| **Bind as soon as the agent can, in a file of its own** | Chosen. |

A name binds to the identity that a replica or another machine shows. An address binds to the roster's two-byte mark of its occupant, which needs no
answer from a machine that is off, and to the identity at the first connection. Until then one successor in 65,536 would pass.

A rebuilt server has a new identity, and its users may well want the forward to follow. But the agent cannot tell it from a stranger, so it refuses and names the
command. Giving `--forward` again does not rebind, since configuration tools repeat their commands.
