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

## New seeds before 0.10.0

`--ends`, `--tokens` and `--crowd` add 12 checks for A6, A7 and SV1. Each fails on a spoilt record, and also if its load gave it no case. They stay out of CI's round, since they have not had ten clean runs.
Seeds 10110, 10111 and 10170 had the default sizes. The others had one round of faults, three residents and fewer guests. The host was busy throughout.

| Seed | Commit | Flags | Cases | Breaches |
|---|---|---|---|---|
| 10110, 10111 | b10e7a34 | rules, power, clocks, fork | 807,528 | 660, on starved cores; 10110 stopped before its fork |
| 10121 | b10e7a34 | ends, tokens, crowd | 312,784 | 4: three from a signer's panic, and one was the judge's |
| 10130 | 8147f4be | | 106,040 | 0 |
| 10140 | af99e1b1 | ends, tokens, crowd | 194,302 | 0 |
| 10150 | af99e1b1 | rules, power, clocks, fork | 229,251 | 1: a depot's lost name |
| 10160 | b0c44287 | power, clocks, ends, tokens, crowd | 214,875 | 0 |
| 10170 | b0c44287 | | 159,991 | 0 |
| 10180 | 3996ac9d | rules, power, clocks, fork, ends, tokens, crowd | 342,955 | 0 |

Seeds 10100, 10101 and 10120 were stopped with no verdict, because five networks shared four cores.

- **A signer panicked** if it was held up during a roll call, and an answer was verified after the round had been given up (`TestASignerThatIsHeldUpDuringARollCallGoesOn`).
- **Just after a recovery, new rules were refused** for naming a depot with no machines, whose machines had only lost its name (`TestADepotWhoseNameARecoveryLostIsNoSlip`).
- **The starved runs.** Three breaches were the judge's: a released signer had heard of its release, so its revocation became a proposal, and was approved. Eleven were statuses with no head,
  from machines that had just started on a slow disk. 0.9.1 also shows none until its head is synced. The rest were limits of 5 s and disk alarms, and were sampled, not traced one by one. No line passed a gate or a filter wrongly.

The new loads leave out permits at other signers, tags that only one of two signers may grant, `--replaces`, the rate of expiry, mobile machines and sites that are cut off.
A line does not show its key, so the old key is tried by a copy of the machine, and not during the overlap itself.
