# One overlay of standing links

## Problem

0.5.0 found a source in six ways: the tree, gossip leads, visits, calls to wards, escorts and the signers' visits. All but the tree dialled the machine that had the news
or lacked it, so none worked behind NAT. With the replicas down, 28 of 36 hidden machines had not heard of a revocation after 120 s. A frozen root cost 7 s, since each machine had one link.
And each of 3,000 depots of one held a link to a replica.

## What was chosen

[docs/overlay.md](../docs/overlay.md) describes it. The options below were compared by arithmetic, unless a run is given.

| Question | Chosen | Not chosen |
|---|---|---|
| Whom a spare goes to | The parent's twin. No one frozen machine parts two such trees, and 0.5.0's ranks stay. | A random machine: in a depot of up to 66 it has the same parent. |
| How many | One, and two abroad for a head. A leaf's day went from 18.9 to 21.5 MB, before denials. | A second would cost about 2 MB more and a copy of each denial, which passes 25 MB. It was not built. |
| Who is a root | Whoever has no two links up. That replaces foster children and makeshift sources. | Ranks 0 and 1 alone: with one of them off, the depot hangs on a single machine. |
| 70% die at once | The denial itself in a datagram. | More links: with 70% off, all of eight are dead for one machine in 17. A datagram with only a mark: on a crowded host every late machine would dial its root. |
| Who sends those to other depots | Each head, to 36 machines. | The signer, to 24 in every depot: 1.8 MB for each revocation at 300 depots. |
| Whether a machine can be dialled | Another dials it back. | Whether datagrams arrive unasked: a firewall lets in those of any machine that was lately pinged, and in `homes.json` about half would be fooled. |
| Gossip | A ping that claims nothing, and the pinger dials. It works from behind NAT, and a forger cannot choose the partner, so the list of leads went. | Sending the mark: an agent of 0.5.0 would visit every sender whose digest of denials differs from its own. |

## Runs

One run each, on a 32-core host that other work kept at a load of 30 to 90, so only large differences count. "Before" is a6da1ec, which also has notices in place of denials: the gains
are those of both changes. Times are `enforced_ms`, as p50, p99 and max.

| | Before | Links alone, with notices | With denials and shouts |
|---|---|---|---|
| `no-coordinator.json` | 976, 9,429, 18,792 | 924, 3,633, 4,444 | 157, 823, 1,632 |
| `homes.json` | 332, 2,662, 3,504 | 408, 1,947, 2,916 | 163, 482, 821 |
| Its most links on a replica | 2,024 | 340 | 252 |
| `evening.json` | 367, 8,294, 12,517 | 450, 8,188, 18,416 | 95, 1,169, 1,494 |
| `bad-day.json` | 551, 33,309, 35,127 | 456, 2,411, 4,317, with one late exchange | 225, 1,361, 9,011, with P6 broken |

So links alone do nothing for the evening, and shouts do it all. Two costs show. In `homes.json` the sealed block takes a hop more: its p50 rose from 332 to 516 ms.
In `evening.json` the machines that came back recovered in 3.4 s at worst, against 1.8.

Other runs broke P6: three of `no-coordinator.json`, one of `evening.json`, two of `bad-day.json`, and the only one of `steady.json`. All but one were at a load above 80, where the lab's workers, which run
at a low priority, starve. In the profile of `steady.json` the repair loop had 1.4% of the processor time, datagrams 3%, and collecting garbage 22%.

## It collapsed on a full host

Those failures were not all down to the shared host. On quiet hosts of 8 slow cores, `wan.json` passed before this work and broke P6 in over half of its checks after it.
Counting frames, datagrams and dials by cause showed delay making more work:

| Cause | In 10 s | Change |
|---|---|---|
| Late blocks left many denials open, and every contact carried them all | 0.7 to 1.1 million frames | A contact skips them while they keep coming. |
| A denial or mark from the parent went up to the spare too | 3.8 frames for each machine and denial | It does not; now 2 to 3. |
| A timer 5 s late passed for a sleep, which drops every peer and link | 3,400 dials | A machine that is taking denials is awake. |
| A slow handshake passed for a move | 4,700 dials to keepers | Only a dial that gets no bytes does. |
| Each of 3,000 heads sorted the roster into depots every 2 s | 10% of the processor time | Fifty times less often. |

| Checks of P6 broken, on those hosts | Before the changes | After |
|---|---|---|
| `wan.json`, of 8,400 | 4,259 to 6,410 | 0 to 322, by how fast the host was |
| `homes.json`, of 735 | 214 to 499 | 0 to 4 |
| `no-coordinator.json`, of 6,060 | 2,181 | 12 to 108 |
| `evening.json`, of 3,175 | 1 | 0 to 1,572, in the exchanges after the return |

What is left is cost. With 8,000 machines under the steady load the workers took 227 CPU-seconds, against 151 before denials and spares; a denial is about 140 µs for each machine there.
Three things were tried against it, and gained nothing that showed through the hosts' differences: no shouts, a whole second's wait for a revocation's wave, and a longer wait on spares while replay lags.
The second is kept at 0.65 s, since it spares a host that is not yet full some seal checks.

Three stalls had nothing to do with load. Newcomers in low slots became roots and waited 20 s for a download that only their own depot announced. A frozen parent's last announcement kept its children
from their spare for 7 s. And in `homes.json` a few homes went without news for up to 56 s. They probably had one link, because firewalls passed answers from machines that could not be dialled; it ended once those no longer counted.

## What went wrong

- **Repair after the evening was slower than before.** The first version waited out the parent, then the spare that it had promoted, then each dead candidate: the sealed block's max was 29 s, against 12.5.
  A shout now makes a machine ask its links for a sign of life, and a dial in the depot that gets no connection is hedged after 0.3 s. The next run had 6 s.
- **A starved host fed on itself.** Two runs of `bad-day.json` ran out of open files while other work had the processors. My guess is that late answers were taken for dead links, and each drew dials.
  A node whose own timer is late now allows others eight times that lateness. The run after that peaked at 17,000 files in a worker.
- **Heads redialled dead replicas about twice as often as roots had,** and the lab's front for the replicas took six cores. The rest between tries went from 0.3 to 1 s.
- **I dropped the rule for drowned answers** with the leads. `TestForgedProbesCannotSilenceGossip` passed by luck, and failed once a timer moved. A machine that hears claims but no answers dials at random again.
- Three tests relied on a node staying behind because nothing told it. They now stop the machines, or give them no spares.

## Size

It was meant to shrink, and it grew.

| | Lines before | Lines after |
|---|---|---|
| `protocol/relay` | 1,321 | 1,784 |
| The feed's tree, wards and spares, and the new messages | 217 | 321 |
| The signer's visits and escorts | 95 | 0 |
| In all | 1,633 | 2,105 |

About 500 of the new lines do what nothing did before: spares, the search for far machines, dialling back and shouts. Another 90 are the intervals, now in `timing.go`.

Deleted: `source.go` (304), `visit.go` (126), `rollcall.go` (132), `feed/wards.go` (101), `signer/escort.go` (28) and the signers' three kinds of visit (55). The neighbours' file and calls stay, since a machine
with only its keys has no other way in. So does asking the replicas by datagram, with its knock and stagger, which [a cold start](cold-start.md) needs.
