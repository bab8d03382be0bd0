# Proof of a network

This follows [No guess of place](no-guess-of-place.md), and ends the fault of twin sites that it left. Any neighbour of the depot counted at first, and a call through a relay made one of a machine at the twin site.
Two machines are now *near* if a link has joined them at their logged addresses, and so with no relay or NAT on the way. Only the last machines to be near another speak for it.

That alone would still take the twin's answer for the site's. So a signer joins the machines that answer one roll call into networks, by the live links that both ends name.
A subnet is unique within such a network, and the neighbour and the site's witness must be in one. The networks last for one call, so a laptop that moves joins none for good.
Requiring a neighbour on the same subnet was simpler, but most leaves of a depot with several subnets would never be judged.

An answer names a near machine twice. Agents of 0.10.0 pass that on unchanged, and its signers take it for one.

## What it costs, and what is left

- A machine is never suspended if it runs with `--direct`, is logged at a forwarded port, dials from another address than its logged one, or has only neighbours of 0.10.0.
- Twin sites can still pass for one if a machine's last neighbour moves to the twin during the cut, or if the sites forward ports to each other over a private network. Ephemeral machines still go by their site's name.
