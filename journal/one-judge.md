# One judge of real processes

**The problem.** Three programs recorded real processes under faults and judged the record: `e2e/promises`, `e2e/outside/whole` and `e2e/outside/blackbox`.
Version 4 of the rules had to be taught to each, and each had gaps that another covered.

| | `promises` | `whole` | `blackbox` |
|---|---|---|---|
| Checks | 30 | 66 | 19 |
| The truth comes from | the exported log, decoded | the product's own `log` and `list` | the same |
| Runs in CI | yes | no: its last records had 24 breaches, and one was a bug | no |
| Needs root | no | yes | no |
| Separate hosts, upgrades | yes | no | no |
| Partitions, NAT, clocks, lost writes | no | yes | partitions |

`whole` also counted cases that could not fail: 241 of 26,391 statuses could break its 60 s check. Its P1 ignored cut-off machines and replaced keys, and its load never idled.

**The choice** is `promises`, since a judge that CI does not run decays, and a judge that asks the product what is true cannot catch it lying.
It times every acknowledgement to every resident, so each case of its 60 s check can fail. It now has 57 checks, with an idle spell and optional partitions.

**What did not move.** These had cases only under `whole`'s faults or clients, and are left to the directed cases, the lab and the simulation:

- NAT and relays, wrong clocks, power cuts that lose writes, and a fork under load
- the API's pages and heartbeats, and the sums in a report of enforcement

**What it found.** Seed 4110, during an upgrade: a machine jumped, and the servers lost their log and recovered before it asked about its anchor. No server could prove that block any more,
so the machine showed its own ancestor as a rival. Every server raised a false `branch` alarm, and the signers sealed a needless heal. A jump across a recovery already kept no anchor
that shuts nobody out, and now a later recovery ends one too (`TestARecoveryEndsAnAnchorThatShutsNobodyOut`).

**Wrong guesses.**

- *A machine that passes at any later height may pass now.* That was P1's test while nothing came back. With resumptions it excuses every suspension. A later block now counts only if it had been built by then.
- *A line shows which key carried it.* It does not, and a status may lag the tunnel on a slow disk. So a copy from before a rotation runs while every server is down, when it can have no other key.
- *`fleet` confirms the height that it prints.* It confirms the head from when its poll began, and prints the one from the end. The check goes by what was acknowledged before the command.
- *A status is of one moment.* Its height is the stored one and its standing the enforced one, so a resumed machine can be a member at a height that still suspends it.
