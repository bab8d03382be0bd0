# Status of 0.10.1

This release only fixes bugs. [Known issues](../docs/known-issues.md) describes each open fault, [`cases`](../e2e/outside/cases) gives the state of each script, and [bugs](bugs/index.md#0101) has each fix.
[The status of 0.10.0](status-of-0.10.0.md) has what the product does, and the last figures at full size. **None of those figures has been measured again.**

## Bugs

| Source | Finds | Fixed | Open |
|---|---|---|---|
| The testing of 0.10.0 | 142 | 113 | 29 |
| New testing of parts that the fixes had not reached (plug, ballot, chores) | 38 | 35 | 3 |
| Testing of the fixes (porch, quorum, drowsy, tiller) | 33 | 20 | 13 |
| CI | 1 | 1 | 0 |

"Fixed" means that the find's script passes on real processes. Three finds that were made twice count once. Seven faults of the dashboard (page-1 to page-7) have no script, and are untouched.
Of the rows that the project's own records had, Q1, Q2, Q3, Q5, Q7, Q8, Q10, Q12 to Q17, Q25, Q28, Q35, Q60 and Q78 are fixed, and Q4, Q9, Q40, Q106 and Q119 in part. The rest were not reached.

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
| Collapse under overload | Each copy of a call was new work. | [Calls under overload](calls-under-overload.md) |

No rule and no format of the log has changed. Voters refuse two more kinds of block.

## Open, worst first

- **A machine that pauses with its sources can let a revoked caller in for about a second** (drowsy-2). Not tried.
- **`revoke --wait` leaves suspended machines out,** so it passes while a depot that was suspended during a cut talks to the thief (tiller-7). Not tried: counting them would fail every wait for the suspended machine itself, and for the idle.
- **Twin sites can still get running machines suspended** (history-2). They are no longer revoked, and the wait fails. But its script, which had passed, failed 19 of 32 repeats on a busy host, so its row is open again. [The cause is known](bugs/bug-history-2-twin-sites-pass-for-one.md).
- **The collapses at full size** (the shift, the peak on crowded hosts, returning depots) have not been run again. limits-1 and limits-2 pass on quiet cores, and their rows stay open since they need those. Relays that stand still during a threefold overload still answer nobody for about 10 s. A real server on 1% of a core answers most callers after 5 s.
- **A lower budget takes no ticket away** (doubts-16). [Two runs look the same](overtaken-denials.md#not-fixed-a-lower-budget-doubts-16); no change was tried.
- **Losses in an upgrade:** a repeated revocation that a leader of 0.10.0 took (quorum-5), and a Multipath TCP connection from before it (porch-10).
- **Restored servers can stay split** if they seal a block just as a lost branch returns. That was seen only in the simulation, on 0.10.0 too.
- **Fixed only in part.** stores-1: an agent of 0.9.1 that was revoked after the switch. doubts-17: a signer of 0.9.1 that was off during the last step. chores-9, stores-3, life-12 and plug-3 have remainders in their entries. life-5 and life-6 pass because their promise was withdrawn: such machines stay in, and are named.
- **Made by the fixes, and open:** a failed request shrinks the other signers' shares of a permit (tiller-10), a desk without a quorum waits 2 s (tiller-8), a wrong clock and a step of the servers' keep a machine stale (drowsy-4), and two faults on visited networks (porch-8 and -11), which are the price of doubts-14.
- **Not reached, of 0.10.0's finds:** doubts-18 and -22; stores-4 and -5; operator-2 and -7 to -10; roam-6 and -10; filter-1, -2, -4, -9, -10, -15, -16 and -18; life-7, -9, -10, -15 and -16; history-5; the dashboard; and most contradictions of the manual.
- **Not reached, of the new finds:** ballot-13, chores-3 and -7, porch-12, quorum-7, tiller-5 and -9.

## What the fixes cost

- The shipped code is about 141,200 lines, from 136,400, and the manual 31,100 words, from 27,400. Both were to end no longer.
- An idle agent writes about 80 MB a day, from 30 to 45. It wakes twice a second.
- Userspace TCP at 1% loss makes about 115 Mbit/s, from 260.
- Programs no longer resolve short names, and a plain wait fails while any member is off.
- A machine that has jumped to a checkpoint keeps out an honest peer that is further behind, until it has that peer's page. No expected failure shows that.
- After any stall of 0.75 s, a machine's new peers wait for a round trip. A crowded host stalls often, and no large run has measured this.
- A repeated command now takes a block, and so needs a quorum.

## Checks

- Each group of fixes had a tester that had not written it, for about half an hour. They found 17 faults that the fixes had made. The repairs of those have had no tester. The overload work was tried only by a tester of machines, and never with callers of 0.10.0.
- Three testers of other parts ran for about 35 minutes each, and not the hour that was planned. About 130 rounds of random faults, most with mixed releases, showed no leak, lasting lock-out or head going back.
- `upgrades/rolling-from-0.10.0` upgrades a network under traffic, and restores backups of 0.10.0.
- Nothing has been timed against 0.10.0 on a quiet machine, and nothing has run on separate hosts.
- [Changed tests](changed-tests-0.10.1.md) has each fault test that changed, with a second reader's verdict. Several are weaker.
- The reports' own scripts of wild-1, -2, -4, -6 and -7 and filter-5, -6 and -7 stop in their set-up, which needs short names or names over TCP. Those in `e2e/outside` replace them.
- The tests that 0.10.0 saw fail now and then (Q105, Q107, Q108) are untouched. Three tests of `sim/fleet` fail if one more message shifts their seeds, and may hide faults: `TestW3ABusyMachine…`, `TestW2NoWord…` and `TestMachinesThatFallFarBehind…`.
- With the turns of the real processes switched off, and a load of over 500 on 32 cores, 14 timed tests failed: four each of the lab, the upgrade and the tunnel, `TestG1NoSubmission…` and `TestG6ALying…`. All passed on a calmer host. They were not traced further.
- **No full `.ci/run` has passed on this code.** The last, on 7adaf720, was stopped in its last stage, the whole Go tests. Those last ran together before the fixes of pods and summonses. The host stole up to half of the cores' time, and five scripts failed. One was history-2. `lost-prod-leaves-connection-hanging` and `power-cut-ends-tokens` ran out of time, and are as slow on 0.10.0. `kept-machine-is-interrupted-on-a-relay` had another path in its set-up, and `dead-neighbours-stall-a-relay` one delay of 0.8 s; those two passed their repeats, and their causes are not proved.
- An expected failure that stops in its set-up still fails nothing.
