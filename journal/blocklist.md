# The blocklist, and the model of version 4

## The problem

`denial.Set` exported 48 methods, had four states and reported through four lists that callers had to drain. Its fates depended on budgets,
releases, discards and past epochs, and nobody could check `stateOf` by reading it. Version 4 of the rules replaces those by tickets and orders.
The first model of that design left out returning tickets, suspension, cancellation, burning and forks.

## What a model of the rules found

An abstract model had two keys, two machines, a leader and a node that lags. Any statement could arrive anywhere, at any time and again.
Each rule below was first left out, and the search gave a run of at most nine steps that broke a property.

| The obvious rule | What breaks | The rule that was taken |
|---|---|---|
| A hold of a machine that has gone costs no ticket. | The ticket is never spent, so it never returns. If the signer reuses it, a node that lags refuses the new hold. | The log spends every hold's ticket, and only that ends a hold. |
| A release ends on a node when no ticket is left. | A node that jumps over the release and a refill stays frozen. | The state records the latest burn. |
| A resumption names a machine. | One that was withheld lifts a later suspension. | It names the count of suspensions, and each further suspension raises that. |
| The first signer to suspend may resume. | A thief suspends first, and lifts an honest signer's suspension. | A second signer's suspension leaves the machine to the approvers. |
| An approved suspension ends when the machine is seen suspended. | It is sealed again after each resumption, and a node that jumps over both blocks for good. | The entry counts approved suspensions. |
| Any resumption ends earlier approved suspensions. | One signer ends an order that is on its way. | The same count |
| A cancellation voids a complete order. | Nodes block a machine that the log trusts, with no alarm. | The log takes a complete order. |
| A reinstatement can be sealed whenever the machine is out. | A replay undoes a second revocation. | It names the admission that ended. |
| Denials carry over a fork as they are. | Tickets, epochs and admissions mean other things there. A hold blocks with no alarm, or is lost. | What the new branch cannot seal becomes a leftover. |
| A heal goes by identity alone, or by admission alone. | An old node key comes back, or a machine that was reinstated on both branches stays in. | It goes by both. |

With all of them the model kept its properties in every run of six steps from three starts, which is 3 to 7 million states
for each kind of signer, and in 200,000 random runs of 40 steps. Two limits stay:

- A restored signer can sign two holds on one ticket. One is lost, and the nodes that had it raise `lapsed`.
- Approvers that are two epochs behind can sign an order that is already dismissed. Nodes drop it when they catch up, so `approve` has to report that.

## The model in the project

`core/blocklist/model_test.go` runs the same properties on the real list, the real rules and the real heal. It tries every run of four steps
(163,000 states) and 1,200 random runs. `-model.steps` and `-model.runs` go further, and 8,000 runs have passed.

It passed at its first run, which proved nothing. So eleven faults were put into the list, and it found ten. The eleventh dropped a revocation of a suspended machine:
the suspension hid the loss until a resumption, which few runs reached. The check now asks the list itself for each unsealed statement, and finds that too.

## Choices in the list

**Leftovers have no format of their own.** A stored record with the branch on which it was taken would have changed both stores.
A leftover is an ordinary order without signatures, dated so that the next dismissal ends it. So the rule for stale orders covers it.

**Old denials go through the same list.** A second list for the time before the switch would have kept most of the old code. The plan was to refuse bare approved
denials after the switch, but an agent of 0.9.1 passes on nothing else, so a new machine behind one would have heard nothing. A denial with a twin goes by the twin's ID in the digest.
Old and new nodes then agree without knowing each other's release, and both forms are simply sent to everyone.

**A denial from above the head waits on its link.** Taking it on trust is what let a thief fill the old rooms. The node asks for the sender's head, and tries again.

**Sealed removals no longer travel.** Bindings tell a rotation from a re-vouch, which was their stated purpose. The wrong guess was that they had no other:
they also brought a jumping or joining machine the vouches of up to 1,000 kept machines in one round trip. A test of lock-out failed. Vouches now come in bursts of 16 pages.

**A revoked machine polls.** It asks one replica about every 1.5 s, on a link that stays open. A push would need state on the replica, and the link's pings cost as much as the question.
A suspended machine needs nothing of the kind, since it stays in the roster and goes on reading the log.

| On three cores | 0.9.1 | Now |
|---|--:|--:|
| Decoding and taking a revocation of 1,000 machines | 851 µs, 42 kB | 175 µs, 3.3 kB |
| Taking a burst of 21 | 527 µs | 468 µs |
| Exported methods of the list | 48 | 20 |

Those are single runs of each package's benchmarks.
