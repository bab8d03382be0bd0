# No guess of place

## The problem

Waits and ends both rested on a guess of which machines share a site: a hash of the subnet and the router's hardware address. Each earlier repair
mended one wrong guess and made another. The testing of 0.10.0 found nine more ways in which a wait exited with 0 while a site was cut off, or a running machine was ended.
A machine that is off and one that is cut off give a signer the same observations, so no better guess exists.

## The rule

A guess of place may delay a success or an end. It never causes a success, and never revokes a lasting machine.

**Waits.** A plain wait needs every member, also a suspended one (tiller-7). `--allow-unreached` lets the operator state a share of each depot. The census no longer knows sites.
The wait still ends early once only unreached machines are left, unless a whole depot is silent, since its line may only be slow.

**Ends.** Signers revoke only ephemeral machines and contractors. A wired machine that lasts is suspended only if another machine with its site's name answers,
and so does one of the last four machines of its depot that named it as a neighbour. That shows that a roll call had a way to it past the replicas.

## What was tried

| Idea | Result |
|---|---|
| The neighbour must have the same site's name. | It adds nothing for twin sites, which have one name. In a depot with several subnets, most leaves have parents on another, and would never be judged. |
| All or most neighbours must answer. | Machines that are scrapped together would keep each other in. |
| Join machines into components by their links on a LAN. | A laptop that moves between twin sites would join the two for good. |
| Put the line's public address into the site's name. | It tells twin sites apart, but only with relays, and each change of that address would stop the count. It could work together with the neighbours, and was not built. |

## What it costs, and what is left

- In a real fleet a plain wait nearly always exits with 5. The roster grows until people revoke the idle.
- A machine that is alone at its site, has no subnet, or was last heard before 0.10.1 is never suspended. `list --idle` names those.
- Twin sites whose machines had links to each other passed for one, until a neighbour had to [prove its network](proof-of-a-network.md).
