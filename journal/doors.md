# Eight doors for each depot, and a call with one deadline

## The problem

Relays reached a depot only through its two roots, and a timeout replaced them. A power cut or two frozen roots left a depot behind NAT deaf for 10 to 20 s.
A first trial with six full roots ended that, but cost up to 27% more processor time, had unsigned rings, and made a starved fleet worse. [The manual](../docs/overlay.md#doors) describes what was built.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How many links? | The six further doors link to the depot's first three relays, which is what losing two needs: 30 links in all, against 12 before. | Every door to every relay is 48. Two relays for each door would make a caller try all six. |
| What do they carry? | Denials, rings and polls. They are no part of the feed. | As spares they would carry a mark each wave, and a door that is behind would pull blocks across the uplink. |
| Which doors get a ring? | The roots, unsigned, as before. All doors get a signed one after a round trip without an answer. | Ringing all at once costs every call a signature, eight frames and eight datagrams. |
| Is the tree's ring deleted? | No. It is the only way to a callee of 0.9.1, or to one that takes no datagrams from its depot. | |
| Who counts the doors? | Reports go up the tree, and the list comes down when it changes. | Beacons to the depot would cost every idle machine. Relays cannot tell a machine that has no link to them. |
| How is "no UDP" told from "slow"? | By the last 5 minutes: the caller remembers its own datagrams, and the relay each depot's. | Handing the datagrams to a door would need no guess. That is the unbuilt rest of "one contact protocol". |

## What each change gained

The lab ran on 8 shared cores, once for each figure unless several are given. "Before" is the same tree and lab without these changes. The hypervisor took up to 1.5 cores at times, so only large differences count.
`peak` is `firm-peak-fifth` with 1,000 machines running and 65 calls a second. `crowded` has 1,400, 300 calls a second, UDP everywhere and no events; its start fills the cores.

| Scenario | Tree | Enforced, p99 and max, ms | Late checks |
|---|---|---|---|
| `frozen-roots` | Before | 11,469; 20,677 | 754 of 1,583 |
| | Doors alone | 523; 892 | 0 |
| | With the one deadline | 631; 1,160 | 0 |
| | Final | 662; 857 | 0 |
| `power-cut` | Before, twice | 343 and 136; 10,756 and 10,125 | 13 and 12 of 3,144 |
| | With the one deadline, three times | 28,312, 712 and 271; 36,438, 2,222 and 973 | 1,555, 64 and 0 |
| | Final | 185; 334 | 0 |
| `peak` | Before | 6,361; 17,744 | 112 of 6,890 |
| | With the one deadline | 410; 9,306 | 20 |
| | Final | 560; 4,682 | 24 |
| `crowded` | Before | 287; 902 | 8 of 12,625 |
| | With the one deadline | 429; 1,972 | 99 |
| | With one relay for each copy | 435; 705 | 2 |

The first of the three `power-cut` runs was starved from its first second, and never recovered. Nothing measured the hypervisor's share in that run or the next, so the product cannot be cleared of them.
At 520 calls a second, `crowded` collapsed both before and after, and neither run finished. So **no run shows a gain from the one deadline alone,** or from the relay's allowance for a slow depot, or from the shorter round trip of a nested link. A simulated test shows that a slow callee is no longer dialled.

| The callee's queue, at three times the 100 calls a second that fit (simulated) | Served in time, a second |
|---|---|
| No age limit | 0 |
| Calls are dropped after 2.5 s | 52 |
| And their callers are not queued again | 97 |

A limit of 1 s would turn away a burst that the callee can serve within its callers' 5 s.

An order of 900 machines, in parts that each fit a datagram, crossed a depot's uplink as 126 kB. Announcing parts of over 64 machines made that about 26 kB.

## The cost in depots of 25

Twenty depots and six relays, for 60 s. The old and new programs ran at the same time, and swapped cores for the second run. Each figure is for one machine.

| Load | Processor, ms | Received, kB |
|---|---|---|
| `firm-day`'s rates | 100 and 94, then 104 and 102 | 75, then 83 |
| None | 25.5 and 25.1, then 29.7 and 29.5 | 7.9, then 7.9 |

So the aim of a tenth is met for the processor under load, just missed for bytes, and missed for an idle depot. Two savings were not tried: a root could skip repeating a denial on a link that has brought it, and quiet links could be pinged half as often.

## Wrong guesses

- **A door's shout seemed to be only one more copy.** It cancelled the roots' shouts to other depots, and the door itself never tested its links. With 70% of a fleet dead, 31 of 48 seeds failed, against 2 before. A door that shouts now does the root's part too, and 3 fail.
- **Repeating a call through two relays at once** looked cheap. A machine's first relayed call always outlasts the first wait, so relays got a third more requests. That is the 99 above.
- **The deadline delayed a pair that lost UDP** past 5 s, since it first made a useless direct link. A call that nobody has heard now sends the pair to a relay first.
- The list of a depot's machines may be 40 s old in a large roster, so shouts missed newcomers for 9 s.
- The first test of the queue repeated calls at a fixed period, and so hid the need to remember dropped callers.

## What still waits

- **Late calls in `peak`** began within about 2 s of the relays' freeze, while returning machines filled the cores. Most had an end without UDP, or a new key. Such a contact takes 2 to 3 s on links, and then has to be made again.
- **The slowest enforcement in `peak`** is at leaves whose parent has died. They had no head for 14 s, and took a few denials only with the block. Why they passed those over was not traced, and the denials' rules have since changed.
- **In `frozen-roots`,** p99 is 160 to 250 ms while only the doors work. It rises to 750 ms when whole depots dial new parents, which fills the 8 cores.
- **`depots-reconnect`,** with 1,200 running, had 3 late calls of 17,322. For the 9 s after the cut depots return, the median call takes about 1 s, against 5 ms before. That suggests a lack of processor time, but no profile was taken, and the full scenario was not run.
- **A call to a machine that joins while both roots are frozen** takes 11 to 12 s on real processes, against 0.8 s with live roots. The caller seeks the entry up a tree that has no top, and quiet links carry none.
  A denial at the same time cuts that to 1.4 to 6.4 s, since it has every machine test its parent. Having only the caller test its own gained nothing in four runs, probably because its next parent follows the same roots. The test would have to go up the tree with the `Seek`.
- A poll reaches the doors and the machines below them, and the rest of a depot with dead roots only once the tree is repaired.
