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

RUNS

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
SIZES

Deleted: `source.go` (304), `visit.go` (126), `rollcall.go` (132), `feed/wards.go` (101), `signer/escort.go` (28) and the signers' three kinds of visit (55). The neighbours' file and calls stay, since a machine
with only its keys has no other way in. So does asking the replicas by datagram, with its knock and stagger, which [a cold start](cold-start.md) needs.
