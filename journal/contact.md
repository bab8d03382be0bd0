# Contact is one round trip, and silence starts another

## Problem

Two machines must each run the gate before WireGuard knows the other. The time to a first exchange is a target, and
WireGuard retries a lost handshake only after 5 s, which already counts as a lock-out.

## Order of messages

Reasoned, not measured against each other.

| Option | Round trips after TLS | Why not |
|---|---|---|
| Even out heads, then exchange credentials | 1 to 3 | under load heads nearly always differ by a block that is about to arrive anyway; and it protects nothing, since an intruder would claim a low head |
| Both send credentials at once | 0.5 | the dialler's handshake can reach a side that has not added it yet |
| Credentials, then a verdict each way | 1.5 | the second verdict is needed only for a refusal |
| **The answerer sends its credential only after it has added the peer** | 1 | chosen: the credential is the verdict |

Catching up runs beside it on the same link, and a failed gate is run again at each new head. A refusal is final only when
neither side's catching up could lift it. For "not the current credential" that means equal heights, because a machine that
is behind may be about to learn that its own rotation was sealed.

A wrong guess: that only the dialler need listen to a refusal. An answerer has already added the peer when the dialler
refuses it, so it kept a dead peer, and reported that peer as reached instead of giving the reason. A test of revocation
notices showed it.

## Noticing that a peer has restarted

A restarted machine has no peers, and drops every packet of the other side's session in silence.

| Option | Why not |
|---|---|
| Keep the contact's link open | a socket for each peer, and a power cut closes nothing |
| Store the peers and dial them at the start | a write for each new peer, and no help with a clock that went back |
| **Contact again after 1.5 s of sending without an answer** | chosen: it also covers moves, clocks and a peer that dropped us as idle. A one-way flow pays for a needless contact now and then. |

## Finding a machine that moved, with the coordinator down

Flooding hints to the fleet would let any one machine spend everyone's bandwidth, unless hints had rate limits, ordering and
storage on all 40,000. Telling only recent peers leaves out first contacts. So a moved machine tells six keepers that
anyone can compute from the roster: three in its depot, for when that is cut off, and three outside, for when the whole depot
is renumbered. Hints need no counter, because every candidate address is dialled and the credential decides.

The same keepers hold re-vouched credentials ([revouches.md](revouches.md)).

## A machine does not wait for the tree for its own block

Routine blocks go down the tree in waves up to two seconds apart, which would have added that time to joins and rotations. So
a machine pulls the block that it waits for from the replica that answered it, and after a rotation it contacts its live
peers at once, which would otherwise send to the old key until their wave came. A joining machine also fetches the roster
while its admission is being sealed.

We believed that this was enough, until a record of `failover.json` on one host had "receipts" of 8 to 23 s. All were joins, each
sealed at once: the lab times a join until the machine holds its block. They began before any replica was struck, so we put most of that down to the crowded host, on which a join's steps each
wait for a turn. The client's hedging was not the cause: with the leader frozen, rotations had their receipts in about 5 s at most on that host. But reading
the path showed faults that the simulation then reproduced:

| Case | Before | Now | Cause |
|---|---|---|---|
| A rotation two blocks behind, 300 ms round trip, its source frozen | 9.8 s and more | 1.5 s at most | The link to the replica was closed as idle within 0.5 s, in the middle of the catch-up. |
| A replica acknowledges a rotation and serves nothing | 1.5 to 5.4 s | 1.2 s at most | The receipt's block was dropped if it did not apply at once, and only gossip was left. |
| A join into a frozen depot | over 1.2 s | 1.2 s at most | Each suggested source got 1 to 2 s in turn. |
| A join while every replica withholds the roster | until a signer chanced on it | 1.2 s at most | The machine knows no other address. |

The last is the likely cause of a 34 s receipt in `split-view.json`, whose record was not kept. Putting machines' addresses in the token would
have changed its format, and they go stale. Having the issuer dial only when a join is repeated depends on the coordinator passing that on.
So the issuer dials every newcomer, a few at a time. A coordinator can still stop a join by dropping the request.

Our first version also asked the replicas for a first roster after a second, and added a replica every 0.4 s. A burst of 600 joins into 4,000
machines, behind uplinks of 50 Mbit/s, showed the mistake: the replicas sent 253 MB, against under 100 before, and made the waiting worse. Now a
first roster is left to the depot and the issuer, and a replica that has begun to answer is left to finish. One run each of that burst:

| | Before any of this | 16 visits at a time | The same, and a newcomer with a slot far past its roster waits for the tree | 4 visits at a time (kept) |
|---|---|---|---|---|
| A join outside the burst, mean | 1.2 s | 1.2 s | 0.8 s | 1.1 s |
| A join in the burst, mean and max | 3.3 s, 6.3 s | 2.6 s, 4.2 s | 2.4 s, 5.6 s | 2.9 s, 7.0 s |
| Revocation p99 | 1.7 s | 2.8 s | 2.6 s | 2.6 s |
| Sent by the replicas | 90 MB | 128 MB | 117 MB | 129 MB |
| Exchanges over 5 s, of 2,344 | 0 | 0 | 0 | **3** |

So such a burst filled the uplinks and could break P6, and keeping the link open had made it somewhat heavier. The burst is four large
blocks, which nearly every newcomer pulls across the WAN. The rule in the third column saved little, perhaps because newcomers mostly got reused
slots.

Answering such a pull with the entries that differ was considered, and not built: the asker chooses its form by the number of blocks, and would
fetch most of the roster. Instead a block over 8 KiB now goes down the tree at once, and for a second no other machine's pull of it is answered. By
then most newcomers have it from their depot and have hung up. The price is that second, for a machine whose tree has failed. Two pairs of runs,
each pair side by side, with a frozen leader and a withholding coordinator before the burst:

| | Before | After |
|---|---|---|
| Sent by the replicas, MB | 66, 73 | 43, 46 |
| Slowest receipt, s | 6.3, 6.3 | 5.1, 5.6 |
| Exchanges over 5 s, of 2,344 | 0, 24 | 0, 0 |

A revocation could still wait seconds behind such a burst. On a crowded host the lab measures processor time, so the simulation was given uplinks, and
the bytes on them were counted by kind. The guess was that newcomers pulled from the replicas. Most came from signers' visits: a held pull was answered from
the height that it named, a second out of date. Next were handshakes, since a join that waited 0.4 s dialled the next replica, and so did the wait for its block.
For 600 joins into four depots behind 10 Mbit/s:

| | Before | Held pulls amended, and no needless dials | And held again while the tree delivers | And 2 small updates in flight, not 16 |
|---|---|---|---|---|
| Slowest revocation, s | 3.3 | 0.72 | 0.62 | 0.60 |
| Slowest join and contact, s | 5.7, and 37 failed | 1.9 | 1.7 | 1.6 |
| Copies of the blocks to a depot | 21 | 4.3 | 2.8 | 3.8 |
| Links for a join | 4.9 | 3.1 | 3.1 | 3.1 |
| Updates, each a signature for every machine | 533 | 526 | 526 | 128 |

In the lab, with 4,000 machines on four cores, breaks of P6 fell from 263 to 3 of 1,660, and the slowest revocation from 16 to 13 s, in one run each. Before, replay took over 60% of
the processor time there. One link in three is the newcomer's question for its parent, which could share the link of its join.

## A new key rests

Each switch of key ends every session. A machine that rotated faster than a first exchange, five round trips, was locked out until it stopped.

| Option | Why not |
|---|---|
| Keep the old key for a while | Peers must refuse it from the head that replaces it. |
| A fixed time between rotations | It must suit the slowest network, and would slow every other. |
| Rest for as long as the last contact took | Built first. It failed at a 360 ms round trip: an answerer's contact takes no time, so it never rested. |
| **Rest while dialling, and for twice the slowest recent dial after a contact; 5 s at most** | chosen |

One seed in 120 still failed. After a switch the machine greeted its peer again on a link that the peer had just closed, counted it as
live, and so did not dial it. It now always dials. 480 seeds with round trips of 60 to 360 ms then passed.

In the lab, with 100 machines of which one made most of 3 rotations a second:

| Round trip between depots | Late exchanges before | Now | Receipts before, and now (median) |
|---|---|---|---|
| 200 to 300 ms | not finished in 60 s | 0 of 508 | now 3.9 s |
| 400 to 600 ms | 25 of 406 | 1 of 406 | 1.6 s, 6.8 s |

The one left took 5.5 s, twice the usual 2.7 s: a switch came at its end, and it began again with a dial and a pull. A slow contact now keeps its link for
three more round trips, and the machine that switches greets again on it and pushes the block. Keeping every link would cost a socket for each first contact on
networks that do not need it. The dial that still starts beside it must not greet: that would reset the new session. With 100 machines, 4 rotations and 40 exchanges a second, and round trips of 540 to 600 ms,
one run each:

| | Before | After |
|---|---|---|
| Exchanges over 5 s, of 880 | 26 | 0 |
| Slowest, s | 8.5 | 4.6 |

The lab gives one machine's rotations a key each, one after another, which the rest turned into an endless queue. For a while those that waited
together shared a key, as the agent's own callers do. That was an easier workload, and was undone (`lab-audit.md`). So the product had to change: rotations
that have waited now follow each other for up to a second between two rests. With one machine making most of 3 rotations a second:

| | Round trips of 100 to 150 ms, slowest receipt in three runs | 200 to 300 ms |
|---|---|---|
| A rest for each key | 42 to 60 s, and one run left rotations unsaved | unsaved |
| A run, if four dials' time is left of the 5 s | not run | all saved, but one exchange took 5.6 s |
| **A run, if six dials' time is left**; chosen | 6 to 8 s | unsaved, and no late exchange |

A late exchange breaks P6, and a rotation that waits breaks nothing, so the last row stands. A machine cannot be both always reachable and always on a new key.

The test of this had twelve seeds, and passed by luck. With 1,200, it failed 78 times, 77 of them at a round trip of 360 ms with the other machine dialling. A rotating machine that switched
keys during its own dial took the answer to its old greeting for an answer to the new one, and hung up before the peer could fetch the block. It now keeps the link, and pushes the block, if the answer's height is below the switch.
That left 10 late exchanges in 9,000 seeds with round trips from 40 to 600 ms, all at 420 to 440 ms; the one that I traced was 30 ms over. Leaving seven dials' time left none. The table's runs were not repeated.

## Names

The roster holds no names, so one that a machine had never used needed a replica. Reasoned, not measured against each other:

| Option | Why not |
|---|---|
| Names in the roster | It changes a signed format, and enlarges every machine's copy. |
| Ask the whole fleet | Any machine could spend everyone's bandwidth. |
| Each machine leaves its name with keepers | Links at every join and rotation, for an outage that may never come. |
| Every machine notes every name | 80 KB or more on each, and a newcomer knows none. |
| **Each notes its depot's and a share, from the blocks that it replays anyway** | Chosen: about 4 KB, and no traffic until a look-up fails. A jump teaches it nothing, so it is not complete. |
