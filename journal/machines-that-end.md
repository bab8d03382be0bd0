# Machines that end by themselves

## The problem

About 2,000 machines go each day, and each had to be revoked by hand, on the tickets that a stolen laptop needs. The shelved expiry of a2454cdd took 1,850 lines,
approved revocations unasked, and revoked a machine that was exchanging traffic. Ending a machine that should run is the worst fault, so every doubt here delays an end.

Only the options that have figures were built. The others were rejected by reasoning.

## The log

| Question | Taken | Also considered, and why not |
|---|---|---|
| Where does a machine's end live? | In its binding: 8 bytes for each of its two parts | In the token's record, a recovery loses it. In the credential, a contractor keeps its access after a recovery by never giving that again. |
| How do voters agree on a list? | They do not. Each signs a bitmap over the asker's list, and a machine ends if a quorum's bits are set. | One vote for each machine costs every agent eight signatures for each end. One vote on an exact list needs the offers and intersections that made a2454cdd intricate. |
| What keeps the state from growing? | An idle machine that is silent for as long again is revoked. | Left suspended, 2,000 entries a day stay for ever. |
| Can a coordinator keep ballots for later? | For 1,024 blocks of one run and epoch, and not past a resumption | The machine was due when they were signed, so a late seal only does what an honest one would have. |
| What does a heal do with an idle machine? | It stays idle. | As an approvers' suspension, one fork would keep 60,000 entries from ever being cleared. |
| How does `--replaces` end the old machine? | By an ordinary hold of the issuer, when the token is used | At the token's issue, a batch that is prepared on Friday ends its machines over the weekend. As part of the admission, one item would have two effects, which every reader of the log would have to learn. |
| May any signer resume an idle machine? | Yes. After a stolen signer's removal, voters suspend again what it had resumed. | The removal cannot take 60,000 idle machines out of the thief's hands beforehand, as it does the thief's own suspensions. |

## Finding the idle

A summons must pass no replica, since a replica can drop one answer. It travels on every guarded link, so it needs nothing of the tree, the doors or the mobile machines' links.

Machines speak for their neighbours. That one rule covers a machine whose firewall drops TCP, a parent that drops answers, and a laptop that runs only between two roll calls.
A liar can only keep a machine in. a2454cdd instead counted a machine's silence only after its own answer, so machines that were dead beforehand never ended.

The wall clock lines up the signers' roll calls, so that all have just called when one asks for ballots. A last call for each question would have about tripled the summonses.
Silence is counted by the monotonic clock, so a wrong wall clock only puts the roll calls out of step.

| In a depot of 67, with 12 signers and two relays | Median machine | The root that carries the answers |
|---|---|---|
| A roll call every 2 h, against a log in which nothing happens | 1.4% (77 kB a day) | 11.5% (3.9 MB) |
| The same, with the log at the brief's rate | 0.6% | 4.5% |
| The same, with [a head start for the upper machines](trials/roll-call-head-start.patch) | 0.6% | 4.7% |
| Every 6 h, which was taken | 0.2% (24 kB) | 1.6% (1.3 MB) |
| The same in a depot of 300 | 0.2% (24 kB) | 2.8% (3.1 MB) |

These are simulated bytes (`TestA6FindingTheIdleAddsUnderATwentiethToAMachinesTraffic`). No roll call has been run at 40,000. With relays a summons crosses only its own depots,
so a machine's share depends on its depot and not on the fleet. A root's share grows with its depot, and would pass 5% at about 600 machines. The head start only took the busiest door from 194 to 137 kB, and was dropped.

Ephemeral machines need a roll call about every minute. Those go only to them and to the parents of their depots. That cost has not been measured.

## The month

`TestA6AMonth…` runs 60 machines for 44 days of 16 s, with a limit of five days. A twentieth are scrapped each day, and a depot is cut off for a week. 132 machines joined.
The roster had at most 76 machines in the month's first half and 75 in its second, in the same 79 slots, no running machine ended, and no ticket or approval was used.
The rate for each depot goes by real days, so that test lifts it. A model of the rate alone, with 40,050 machines and a limit of 30 days, ended 120,074 in 60 days, and delayed none (`-depots 300`).

With a limit of 30 days, that firm's roster holds 60 days of dead machines: about 160,000 entries for 40,000 that run. A shorter limit, or tokens with ends, keep it smaller.

## Where this departs from A6

- A machine that is alone on its network goes by its depot. Otherwise no container with a network of its own would ever end. It cannot be told from a machine whose cable is out.
  In `ends/talking-machine-expires` the dead machine is alone on its subnet too. A cut line would leave every node with the same observations, so no rule can end the one and spare the other.
- Ephemeral machines have no rate. A host that dies takes a hundred containers with it, and their token has asked for that.

## Wrong guesses

- That ballots could name the run of the block that holds them. In a quiet log the signers' starts wait for the next block, which then begins a run, so no end was ever sealed. They name the parent's run.
- That a machine could answer with the site in its bulletin. That waits its turn, so a machine that died early had a site that nobody shared.
- That a mobile machine's depot is witness enough. With the servers' site cut off, that site's machines still answered, and the depot's handhelds were revoked while they talked through a relay.
  A relay's answer is not enough either, since the relays may be at that site. So another mobile machine must answer too.
- That a machine can always call in to a relay or its own depot. A container with `--direct` and neither was suspended, since only lasting machines are polled. A poll reaches the whole fleet, so the container now tries other depots instead.
