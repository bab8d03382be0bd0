# Naming the cause of a failed call

In a trial of 0.8.0 behind NAT, `ping` pointed to `fleet`, `fleet` said that all was well, and `why` pointed to `ping`. Only the hidden machine knew that it could not be dialled.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How `ping` learns of each path | After 0.5 s it opens a link of its own on each, with no greeting. | The call's last error comes from whichever path failed last, and a contact in datagrams fails in silence. |
| How a server learns of hidden depots | A root sets one bit in its signed report if nobody can dial it and it has fewer than two relays. It was the last free bit. | A relay could list its depots, but a depot that is off and one that is blocked look the same there. |
| Whether `why` polls | For a person it does. With `--json` it needs `--poll`. | A script that asks often would spend the allowance that `revoke --wait` needs. |
| A relay's bandwidth | One token bucket for each sending machine, over all its circuits, and off by default. | A bucket for each circuit is escaped by opening more. Any default either caps a fast relay or does nothing for a slow one. |

The first form of `ping` explained only the first failure. A name that the machine remembers is resolved by reaching its holder, so later failures came before the trials began.

The demo has no NAT. Its hidden machine advertises a dead address, and the way to the relay passes only TCP, so that the pair cannot go direct.
