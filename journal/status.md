# Status of 0.10.1

This release only fixes bugs. [Known issues](../docs/known-issues.md) describes each open fault, [`cases`](../e2e/outside/cases) gives the state of each script, and [bugs](bugs/index.md#0101) has each fix.
[The status of 0.10.0](status-of-0.10.0.md) has what the product does.

## Bugs

| Source | Finds | Fixed | Open |
|---|---|---|---|
| The testing of 0.10.0 | 142 | 132 | 10 |
| New testing of parts that the fixes had not reached (plug, ballot, chores) | 38 | 37 | 1 |
| Testing of the fixes (porch, quorum, drowsy, tiller) | 33 | 30 | 3 |
| Testing of the speed work and the later fixes (switchboard, ledgerman) | 18 | 15 | 3 |
| The lab and the simulation, during the speed work | 12 | 10 | 2 |
| CI | 1 | 1 | 0 |

"Fixed" means that the find's script passes on real processes, or for the lab and the simulation its test. Three finds that were made twice count once. Seven faults of the dashboard (page-1 to page-7) are fixed too, page-5 in part.
Of the rows that the project's own records had, Q1, Q2, Q3, Q5, Q7, Q8, Q10, Q12 to Q17, Q25, Q28, Q35, Q60 and Q78 are fixed, and Q4, Q9, Q40, Q52, Q54, Q55, Q59, Q93, Q94, Q96, Q106 and Q119 in part. Q53 no longer shows. Q56, Q58 and Q85 were tried, and are open. The rest were not reached.

| Family | The cause that was removed | Entry |
|---|---|---|
| A restart or an upgrade changes a verdict | Writes of heads were delayed, and stored forms were misread. | [doubts-1](bugs/bug-doubts-1-idle-head-goes-back.md), [upkeep8-6](bugs/bug-upkeep8-6-stored-release-panics.md) |
| A machine that is behind does not know it | Peers were judged by different heads, and news counted from its arrival. | [One head](one-head-for-every-pair.md), [lag](staleness-by-lag.md) |
| A permit at several signers | Each signer counted the whole limit. | [Shares](shares-of-a-permit.md) |
| A request that finds nothing to do | It left no trace in the log. | [Requests](requests-that-find-nothing-to-do.md), [barriers](barriers-for-amendments.md) |
| Overtaken and discarded denials | They held only where they had arrived. | [Overtaken](overtaken-denials.md), [discards](discards-and-denials.md), [tickets](a-ticket-used-twice.md) |
| A stolen signer's removal | It looked only at admissions. | [What a thief leaves](what-a-thief-leaves.md) |
| Heals | They compared two heads, without the fork. | [The state at the fork](the-state-at-the-fork.md) |
| Waits and ends | They rested on a guess of sites. | [No guess of place](no-guess-of-place.md), [pods](when-a-pod-joins-again.md) |
| Names and visited networks | The agent took all of the host's DNS. | [Fewer queries](taking-fewer-queries.md) |
| Collapse under overload | Each copy of a call was new work. | [Calls under overload](calls-under-overload.md), [one owner](one-owner-of-a-call.md), [servers](callers-in-hand.md), [relays](relays-that-scale.md) |
| Revocations wait behind calls | A host had one queue. | [Denials first](denials-first.md) |

No rule and no format of the log has changed. Voters refuse two more kinds of block.

## Speed

[Where the time goes](where-the-time-goes.md#0101-at-full-size) has every run at full size. Each figure at that size is of one run, where the targets ask for three. **Run alternately on one host, the calm day is no faster than on 0.10.0, so most of its gain at full size is from quieter hosts.**

| Work | 0.10.0 | Now | Target | |
|---|---|---|---|---|
| `firm-day`, p99 | 167 ms | 88 | 110 | Met, on quiet hosts |
| `firm-peak`: p99; max; late | 249; 1,456; 1 | 206; 770; none | 200; 1,000; none | Nearly met |
| The same with two hosts that lose two fifths | 40,221 late, P2 broken, in a harder mix | 281 late, P2 held | None late between the others | Missed |
| `firm-shift`, late | 14,902, P2 broken | 485; on crowded hosts 5,079, P2 broken | None | Missed |
| The same with 18 relays | 62,020, P2 broken | 1,820, P2 held | None | Missed |
| `depots-reconnect`, late, alternately | 830; 33; 681 | **1,257; 2,348; 972** | None | **Worse** |
| 20 revocations a second | P2 broken at full size | P2 held with 8,000 machines | P2 holds | Met |
| A relay's links to depots, with 6, 18 and 64 relays, simulated | The same for any number | 110; 58; 26 | They fall | Met |
| `firm-day-fifth`, p99, alternately | 113; 105; 109 | 106; 113; 105 | Under 0.9.1's 97 | Missed |
| `firm-peak-fifth`, late, alternately | 32; 37; 30 | 1; 16; 9 | None | Missed |
| A server's new callers a second, alternately | 1,485; 1,999; 1,897 | 2,313; 2,250; 2,486 | 4,000 | Missed |
| The share of that in a threefold overload | 92 to 106% | 87 to 89% | 90% | Missed |
| Its restart with 20,000 callers, alternately | 14.3; 13.5; 10.1 s | 10.0; 10.4; 9.3 | 5 | Missed |

`firm-shift-fifth`, `firm-tenfold`, the brief's three failures and a fleet at three times its load were not run.

## Open, worst first

- **Depots that return make more calls late than on 0.10.0.** Nearly all go to one busy server among them, and wait after their contact. [The cause is not known](catching-up-under-load.md#at-full-size).
- **A host that loses over half of its time breaks P2 for its machines.** Some read a denial's datagram 30 s late, which was not traced.
- **The shift still has late calls,** most of them after a change of rules, when the relays send every handheld its blocks at once.
- **A machine with part of a newer roster cannot talk both to a rotated peer and to one whose page nobody has.** That breaks P6 while all servers are off. It is the price of [one head for every pair](one-head-for-every-pair.md).
- **A lower budget takes no ticket away** (doubts-16). [Two runs look the same](overtaken-denials.md#not-fixed-a-lower-budget-doubts-16); no change was tried.
- **Restored servers can stay split** if they seal a block just as a lost branch returns: 11 of 200 simulated runs, and on 0.10.0 too. Starting them with empty stores healed all 11.
- **limits-1 and limits-2** pass on quiet cores, but not every time on a crowded host. After a stall in a threefold overload, relays answer nobody for about 8 s.
- **Read, with [no fix tried](left-open-on-the-servers.md):** ballot-13, quorum-7, operator-2, doubts-18, filter-2 and filter-9. So are porch-8, porch-10, roam-10, ledgerman-7 and -8, and switchboard-9.
- **Fixed only in part.** stores-1: an agent of 0.9.1 that was revoked after the switch. doubts-17: a signer of 0.9.1 that was off during the last step. filter-1: an agent's restart. roam-6: the handheld sometimes still logs the carrier's address. chores-9, stores-3, life-12, plug-3, filter-18 and ledgerman-6 have remainders in their entries. life-5 and life-6 pass because their promise was withdrawn: such machines stay in, and are named.
- **The contact on links is not deleted.** Both old releases need it, and two new agents use it as a last resort. Without that, testing found pairs that were locked out.
- **Not reached:** most contradictions of the manual, and the churn of dials to handhelds that hold a rank in a depot's tree.

## What the fixes cost

- The shipped code is about 143,000 lines, from 136,400, and the manual 31,200 words, from 27,400. Both were to end no longer.
- An idle agent writes about 80 MB a day, from 30 to 45. It wakes twice a second.
- Userspace TCP at 1% loss makes about 115 Mbit/s, from 260.
- Programs no longer resolve short names, and a plain wait fails while any member is off.
- A handheld with traffic may accept a replaced key for about 5 s. Among thousands, one whose first relay is down gets a denial up to 0.5 s later.
- A wait counts suspended machines, and a new command's wait fails against an old signer.
- A crowd of over 180 revoked machines begins to ask for its reinstatement within 75 s, and not 45.
- After any stall of 0.75 s, a machine's new peers wait for a round trip.
- A repeated command now takes a block, and so needs a quorum.

## Checks

- Each group of fixes had a tester that had not written it, for about half an hour. They found 17 faults that the first fixes had made, and 12 in the later fixes and the speed work, whose two testers had about 20 minutes each. The repairs of those have had no tester. Nobody but their authors has tried the rationing of Answers, the host's lanes or the handhelds' turns, and no mixed fleet has run under load.
- Three testers of other parts ran for about 35 minutes each, and not the hour that was planned. About 130 rounds of random faults, most with mixed releases, showed no leak, lasting lock-out or head going back.
- `upgrades/rolling-from-0.10.0` upgrades a network under traffic, and restores backups of 0.10.0.
- [Changed tests](changed-tests-0.10.1.md) has each fault test that changed, with a second reader's verdict. Several are weaker.
- The reports' own scripts of wild-1, -2, -4, -6 and -7 and filter-5, -6 and -7 stop in their set-up, which needs short names or names over TCP. Those in `e2e/outside` replace them.
- Of the tests that 0.10.0 saw fail now and then (Q105, Q107, Q108), only `TestG1NoSubmission…` has a known cause, which is mended. Several simulated tests still depend on their draws: `TestW2NoWord…`, `TestADepotThatLosesHalf…` (it misses 1 seed in 8) and `TestAServerAtThreeTimes…`, which has no margin behind NAT.
- At a load of over 100 on 32 cores, two more tests failed once. `TestUP1WhatOlder…` has a first call that takes up to 4.6 s of its 5, as it did before the speed work. `TestARunWithLoss…` had four late calls, which were not traced, and then passed four times.
- The last full `.ci/run`, on 6b1af889, failed only roam-6's script, whose row is now open. Later commits change only that row, one simulated test and documents. The scripts of the newest fixes then passed three more times, side by side, but for drowsy-4's long one.
- An expected failure that stops in its set-up still fails nothing.
