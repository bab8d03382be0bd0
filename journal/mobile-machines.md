# A machine that is away from its depot

## The problem

A handheld that reached no parent became a root. It followed a replica, called other machines every 2 s, and sealed a block at each change of address. [The manual](../docs/overlay.md#mobile-machines) describes what was built.

## Who is mobile?

A wrong guess costs different things in the two directions. A handheld that stays in the tree behaves as it did before. A wired machine that is taken for mobile stops logging its address, and no longer fails a wait.
So any one sign of a site settles a machine, and only a relay's word makes it mobile. None of the rejected rules was built.

| Rule | Why it was not enough |
|---|---|
| Its address differs from the logged one | A handheld may join on a carrier's network, and a till may get a new lease. |
| It reaches no parent | That is also true of the last machine on at night, and of a depot's second site. A laptop does reach a public depot. |
| It remembers the LAN on which it last had company | That needs a file, and a new router would make a whole depot mobile. |
| A relay sees it on another line than the doors | A depot may have two lines, or only handhelds. |
| **Chosen:** the roster's subnets, then a probe that shows whether a NAT lies between, then a relay's knock | A site's only machine behind NAT still looks like a handheld. So it signs its site until it has moved, and a wait does not excuse it. |

A renumbered depot would have stayed mobile for good, since nobody is where the roster says. So a relay names the machines that share its view of a line, and they probe each other.

## Which link?

A door's quiet link carries no heads, no large denials and nothing that was missed, so it would have needed a second feed. A mobile machine instead follows one relay and keeps another as a spare, and the relay holds routine waves back until it asks.
The machine's clock drives both links, because two relays' timers would halve the silence. [It later got a third](handhelds-in-the-shift.md).

The pulse is 21.5 to 23 s. It must leave 20 s of silence, and relays that withhold a block are found out only one pulse and 30 s later, which must fit P2's minute.

## Figures

`field/idle-handheld-cost` watches one of four handhelds behind NAT, with two relays and a block every 12 s. It counts IP headers.

| Program | Watched | MB a day | Packets a minute | Time in silences of 20 s | Longest silence |
|---|---|---|---|---|---|
| 0.9.1 | 10 min | 24.5 | 195 | 0 | 2.0 s |
| With two relays, twice ([three cost 7.7](handhelds-in-the-shift.md)) | 10 min | 6.3 and 6.3 | 20 and 21 | 97% and 96% | 23.0 s |
| With a silent connection to a public server | 3 min | 8.5 | 40 | 49% | 22.6 s |
| With one to a server that it met through a relay | 3 min | 10.9 | 57 | 0 | 15.0 s |

The last row misses MO3: such a session keeps its path open every 15 s, from both ends. Why the third has silences for only half of the time was not traced.

In `field/download-through-ten-networks`, with no added delay, a download went on within 0.7 s of each change between Wi-Fi and NAT64, and a missed revocation was enforced in about 0.2 s.
In the simulation, with round trips of 50 ms, no change stops traffic for over 1 s.

The lab ran `firm-day`'s network with 1,480 machines in 24 depots, a quarter of them handhelds, for 20 s of calm. The two commits ran in turn on 32 cores, and also differ by other work.

| Commit | `mobile_enforced_ms`, p99 | Its maximum | Wired, p99 | Processor, s |
|---|---|---|---|---|
| 5f665cc5, before | 114 and 497; a starved run did not finish | 130 and 712 | 108 and 540 | 304 and 319 |
| 55e20ee3, after | 111, 98 and 95 | 206, 111 and 176 | 150, 89 and 82 | 280, 291 and 257 |

The aim was 250. The host's other tenants took processor time in every run, so the figures show no gain in speed, only that quiet links cost a denial nothing.
`firm-shift-fifth`'s events, scaled to 500 machines, kept P1 to P7 in one run on three busy cores. The scenario itself was not run.

## What failed

- **One relay.** `relays/lost-relay-link-goes-unnoticed` wants a home machine callable 12 s after its only relay has lost power without a word. No machine that is silent for 20 s can meet that. A machine with fewer than two relays therefore asks every 6 s.
- **A resting machine missed its own end,** since a relay serves nobody after the block that ends them. A wave that changes the machine's entry now wakes it.
- **Each new network cost two dials to each relay,** because both the survey and the move began the links afresh.
- **A stale machine tried only a relay's first address,** and so went to a replica although a relay had the news. The first test checked only P2's minute, and passed without that step.
- **A small depot that follows another** needed 10 s or more to be callable after a change of line. Watching a relay brought that to 5.6 s in the simulation. Watching every 2 s in place of 3 gained nothing, and nor did testing a silent relay after 0.3 s in place of 1.5, since the caller's pauses then decide. With the earlier test, and a relay that rings a silent depot's new links unasked, the worst of 40 changes took 4.3 s.
- **Packets reached a revoked peer where the relays were blocked or frozen.** A survey ended after 2 s, and the replicas were tried after 3. A freeze made it worse, since late timers then put off the whole search. With real processes, about 220 packets passed in 2 s.
- **A resting machine trusted links that its carrier had dropped,** and so called a revoked peer. A new contact now waits for the answer to a pulse, which leaves together with the call.
