# A second reading of the tests that 0.10.0 changed

Version 4 of the rules withdrew several promises, and about 200 Go tests were deleted or renamed with them. A fault test may not be loosened.
So a reader who had changed none of them compared the tests, the simulation's judges, the lab's checker and the outside cases with those of 0.9.1.
Where a check had gone although its property stands, it was ported and run. **The verdicts are model-labelled.** Names leave out `Test`.

## Weaker, and restored

Two of these had hidden a regression, and one a known issue.

| Test | What was lost | On being put back |
|---|---|---|
| signer `ApprovalsAreCountedByAThresholdThatLostBlocksRaised`, case tools-10 | A stolen signer's removal acts at once while lost blocks hold a later epoch (VR4). Both had been changed to expect a refusal. | **Failed.** The removal is now drafted at the furthest head, like a revocation. |
| Case tools-11 | A repeated `revoke` spares the next holder of a leaver's name, also in a network of 0.8.0 before its switch | **Failed:** the first command exited with 0, and kept nothing. It now exits with 5. |
| Case upkeep-3, `answers-leave-out-old-tokens` | An expected failure, deleted as gone by construction | **It still shows.** It is a known issue again. Its variants before the switch stay out, since those commands now refuse or wait. |
| traffic `ALargeDenialGetsRoundReplicasThatAnnounceAndWithholdIt`, `NobodyFetchesALargeDenialThatItHasSeenSealed` | Their orders now fit a datagram, so neither ever saw the message that it watched for | Passed. The first now fails if nothing was withheld. |
| The judge of the simulated branches | A head could bring a machine back if the gate still refused it. That is right only after a jump that the runs cannot judge (VR8), and it applied to every test. | Passed, with three such tests excused. The mutant `any higher head will do` had survived, and is caught again. |
| signer `ARepeatAfterACrashAtAnyMomentLogsOneTokenAndOneRevocation` | It accepted a second ticket for one machine, and counted no revocations | Passed |
| fleet `D6NoChangeUndoesWhatMachinesEnforce` | One signer's alarm was enough for a spared machine, where every signer's is promised | Passed |
| signer `AnswersAreTrueWhileCommandsRace…` | It had half the seeds of the race that it replaces, and no change of the threshold | Passed with 60. The threshold is in `LoweringTheApprovalsCompletesNoOpenRevocation`. |
| trust `StartsBeginARunOnlyIf…`, `SettingsChangeOnlyAsApproved` | They had been pinned to version 3, although version 4 has the same rules | Passed under both |
| signer, on releases: `AReleaseIsDoneOnlyIfTheLogHasIt`, `…CompletedOutOfReachOutrunsItsDenial`, `…ForAnEarlierEpoch…` | Deleted | Passed unchanged |
| signer, on permits: `APermitIsChargedOnTheDayThatItActs`, `ARetryOnAnotherSignerIsFree`, `APermitThatHasRevokedIsNotThenRefused…` | Deleted with the notes | Passed |
| signer, on removals: one that a vouch overtakes, one whose kept machine has gone, one that a recovery voids | Deleted with the unasked renewal, although only their last step needed it | Passed |
| signer `ADiscardSparesAProposalThatSharesAnAction`, `AFloodOfNewApprovalsCostsFewSyncs`, `OldBackupsRevokeNothingForANotice…`, `ALostVouchIsNotBlamed…`; case newuser-7 | Deleted | Passed |
| blocklist: approvals that are too few, repeated, unordered or padded; a lost signer's holds beside its replacement's | Not carried over from the package `denial` | Passed |

## Weaker, and not restored

| Test | Why |
|---|---|
| The judges `whole` and `blackbox` | [One judge](one-judge.md) replaces them, and no existing check of that one is weaker. But random faults on real processes no longer include NAT, wrong clocks, lost writes or a fork under load. Neither ran in CI. |
| traffic `ALargeRevocationCrossesAThinUplinkOnce…` | It allowed 1.1 copies of a denial. It now also allows four datagrams of each part, from two signers. That is fewer bytes than before (VR7), and more than "about once" (DL3). |
| query `ALeaverIsAPredecessorBeforeItsNoteIsSealed` | A signer stores no command (VR5). So a `revoke` of a leaver that exited with 5 guards its name only once it is sealed or repeated. |

## Doubted, and found right

| Test | Verdict |
|---|---|
| feed `SyncCostDoesNotGrowWithTheLog`, limit up by 1,000 bytes | The cost is 62,316 bytes, which is 620 over the old limit. It has three checkpoints, which now carry tickets and the history's peaks (VR2, VR8). The other three limits are unchanged. |
| replica `OneReplicaGrowsToThree`, a new wait of up to 10 s | New replicas catch up before the change is sealed, so there must be a wait. It takes 5.8 s. |
| replica `AChangeThatOneNeededSignerRefusesHoldsUpNothingElse`, signer `L2…` | It fails if put back: the leader never gets past such a signer. But a vote now depends only on sealed state and the signer's own start (VR4), and no way was found for two honest signers to differ on a change. A signer of 0.9.1 can, before the switch, when sealing may wait (UP3). A liar whose vote is needed could always stop the log. |
| Cases census-8, behind-5 and waited-2, and the judges of `--wait` | [A wait states only what it observed](sites-and-waits.md). The cases still require that no machine which counts as confirmed talks to the thief. The price: a wait can exit with 0 while running machines that it lists as not reached still do. |
| e2e `G4SealingEndsWhatAThiefHasShownEachNode`, two to four alarms for four | The `overspent` alarm went with the rooms (VR2). The two machines that were shown rival holds must each say `lapsed`. |
| e2e `G4AReleaseEnds…`, `G3AReleaseOutlastsCrashes…` | Voters no longer look at denials (VR4), so a hijacked leader can seal a released hold. A thief gets one machine for each ticket (VR2), and the first test requires that. |
| e2e `G4AThiefCannotBlockARelayUnnoticed…` | A hold stays until its ticket ends (VR2), so the second relay too waits for the release. |

## Rightly gone or rewritten

| Tests | Withdrawn by |
|---|---|
| Rooms, spent budgets, postdated denials and unsealed releases: the package `denial`, feed's `noroom`, agent's `crowded`, the floods of the simulation | VR2. The model of the blocklist and the count of tickets in each simulated run replace them, and are as strict. |
| Renewal, take-backs, disputes, approvals that outlast an epoch, votes that look at denials | VR4. What was sealed unasked must now stay in force with an alarm, and be sealed when repeated. A retirement that another change overtakes has no alarm: `approve` and `proposal list` say so. |
| Dating of kept commands, and pauses | VR5 |
| Notes, and reasons that a repeat fills in | VR6 |
| Sealed removals that travel as denials | The roster's bindings tell whom a removal kept, and the simulation's judge no longer excuses a doubt. |
| Epochs opened unasked, and undecided rivals | VR8 |
| Running programs of 0.8.0 and 0.9.0, the unasked switch, proposals that outlast it | UP2 and UP3. The messages of 0.8.0 went with their liars, whose twins in chunks stay. |
| Machines that seem off; sites from addresses; a permit's repeat guessed from its terms; a signer's own clock ending a token | The new answers to those known issues |
| Deputies | The doors, whose limits are tighter (DL1) |

## As strict, or stricter

The other changes rename, or build the same fault from holds and orders. Many expected failures must now pass.
The lab's checker also replays tickets, warrants, cancels and suspensions, and excuses a suspended machine only while it is suspended.

## What to take from it

A test that is deleted with a mechanism often holds a second property in its first steps. A test that passes untouched can lose its fault when a message shrinks.
Both regressions were in a window, a gap or the time before a switch, that the new design's own tests did not visit.

## Changes after that reading

Another reader judged all of these but the row of `e2e/outside`. The verdicts are model-labelled.

| Test | Change |
|---|---|
| sim/fleet, the list of what must occur | As strict. After it failed: it asks for a hold, where it asked for a sealed denial, which version 4 lacks. |
| sim/fleet, V6 with a cut budget | As strict. After it failed: its set-up restores a budget of at least two, since a hold always spends its ticket. |
| `TestEveryEpochIsKeptWhileOldAgentsRun` | Stricter on the pin. **Weaker** on size, as its fix needs. |
| `TestVotersThatHoldAKeysRemoval…` | As strict |
| The census's tests of sites | **Slightly weaker:** they moved to the bulletins, and the case of a damaged store has no successor. |
| `TestALargeRevocationCrossesAThinUplink…` | After it failed. It required that no block had come after 1.5 s, but a smaller order is sealed sooner, and in several blocks: it passed on 2 runs of 8, before and after the bulletins. It now requires that the order comes before its first block, and that a single revocation at 1.5 s overtakes the last. Twelve seeds passed. Stricter for the order, and **weaker** for the single revocation, which had to beat the first block. It still allows about five copies of an order. |
| `e2e/outside` | Sorted by area and renamed. Three set-ups that failed now and then were mended, and no assertion changed. Their causes are likely, not proved. |
| `e2e/promises` | 27 new checks. **Three are too wide:** a slow disk excuses the alarm about an unfinished write, any server's fault excuses a `gap` alarm, and `unsealed` is taken on its own words outside the idle spell. `list` may be refused at any time after a loss. Its guard against a hang went from 5 to 10 minutes, for the longer load. |

Two more were loosened by their authors. The races of D6 changed after seeds failed, and one of their checks was restored. `TestFewMachinesDialRelays…` now counts only the machines beyond a depot's eight doors.

The three wide excuses of `e2e/promises`, and that of `list`, have since been made exact.

## With access rules, names, contacts and the uplink's owner

Each verdict is by a reader who did not make the change, unless the row says otherwise.

| Test | Change | Verdict |
|---|---|---|
| e2e `G1…`, `G2ASignerThatIsShownAnOldHead…` | After `G1…` failed once under load, a held `join` got 30 s from its release and not from its start. | Weaker, so **put back.** The slow starts that made it fail are not traced. |
| The script `wait_ends_no_token` | After it failed. It had to catch a state that lasts a second, on a host where a start took four. A paused machine now makes that state last 8 s. | As strict. That restart no longer has a machine that is dead. |
| The case `slow-host-makes-a-dead-permit` | It states 11 s for a quorum's return, but allows 8.75, since a query waits for three quarters of its timeout. The quorum takes 8.3 to 8.8 s, and 8.3 to 8.6 on 0.9.1, in eight runs each. After it failed, it got 10 s. | Weaker, so **put back.** The wait is not shorter yet, so the case can fail again. |
| sim/fleet, VR2's count of holds | After it failed. A frame from before a restart was charged to the new run. It is now charged to the run that sent it. | As strict |
| The script `suspend` | `approve` of a resumption whose machine has gone must exit with 3. | Stricter |
| `e2e/promises` | Each alarm needs a recorded cause, and `list` is never refused. A freeze or a recorded stall of the host may now explain a stuck write. | Stricter but for that. Only the removed excuses were read by another. |
| `AContactOnAFullLineLeavesTheHead…` | Replaced by `TheContactsOfADepotWhoseDownloadStalls…`, which allows one more copy and drops the hold of 10 s | **Slightly weaker** |
| `ARootThatStallsHoldsNoComparisonBack` | It was an expected failure. It must now pass, but checks a permit and not a comparison. | **Slightly weaker** |
| `ARelayThatFreezesBeforeTheConfirm…` | It no longer checks the path. | **Weaker** |
| traffic `Outcome…` | They wait for all blocks, and have fewer excuses. | Stricter |
| The tests of knocks, and `OneSlowCallee…` | Deleted or replaced with their mechanism. Five others have a new trigger and the same limits. | As strict |
| `login-page-at-a-machines-address`, `MO5…` | A login page at a machine's address now opens only on request. | **Weaker** on opening pages, and stricter on leaks |
| `TheKeysThatAThiefMakesServersKeep…`, `ANewcomerStays…` | Expected failures that must now pass | Stricter |
| `FuzzDiscards` | Deleted with its unused reader | No second reader |
| The tests of names that their tester extended | More is asserted, and one expects other domains. The revoked name is now one that was just renamed, and the frozen agent's timing is slightly easier. | Stricter on the whole |
| The lab's case for `thinner-link` | Marked as fixed after one run | No second reader |

## With relays, busy servers and small devices

The reader made none of these changes. The verdicts are model-labelled.

| Test | Change | Verdict |
|---|---|---|
| hosts `ARelayCountsAndLimits…` | After it failed once, it repeated its transfer for up to two minutes, so one that stalled went unnoticed. | Weaker, so **put back.** The old form then passed 5 runs of 5 on busy cores, as on 0.9.1, at the same rates. The failure was reported while file locks stalled the whole host. That cause is likely, not proved. |
| hosts `APairBehindNATs…` | After it failed, the relay was mended. The test now forces the order that failed. | Stricter |
| `ColdPairs…` | One leg fewer, since its callee is now rung as a door | Stricter, but no callee behind a door was timed any more. `AColdCallToAMachineThatIsNoDoor` restores that for two pairs, with the old counts. |
| `NoByteOfAHandshakeCanChange` | Two more forms of a Call. One that is cut at its padding now opens. | That is what a ring brings. But no test kept such a datagram from drawing a larger answer, and `ACallWithoutItsPaddingDrawsNoAnswer` now does. |
| `DoorsWorkBesideOlder…` | It runs under version 3, and older programs skip one more message. | As strict: the old set-up had ended old agents. Version 4 before `--end-old-agents` is not tried here. |
| The faults of "the first relay"; `ARequestProvesItsSender…` | They follow the caller's own first relay. A request is opened among forged ones. | As strict; stricter |
| `ACalleeWhoseTimersAreLate…` | An expected failure that must now pass | Stricter |
| The tunnel's tests, with the new WireGuard; netem's | Imports, signatures and names. `Overfill` still queues twice the peer's queue, which is shorter. | As strict |
| The case `transfer-outgrows-a-small-device` | 1 GiB for 10 s of traffic, and 32 MiB beside the program's file for 100 in all | Stricter on memory. It fails on 0.9.1. |
| The case `rotation-drops-every-caller` | 18 real callers for 20,000 light ones, and no timing | **Weaker:** it allows 16 new contacts of 17, and a pause of 30 s. It adds connections and a revocation, and fails on 0.9.1. The full load is in `bench/loads`, with 1 s for 5, and CI does not run it. |
| `relays.txtar`, `everyday.tour` | A relay may have a DNS name, so the bad address is a bad name. `fork check` of another kind of file exits with 2, as the manual says and 0.9.1 does. | As strict |
| `e2e/promises`, a released signer's proposal | Its exit with 7 counts as asking for the revocation, and `show` must name the approvers. | Wider by that one exit, which the record must show. Its test refuses another exit. |

## With ends, tokens, catching up and handhelds

The readers made none of these changes. The verdicts are model-labelled.

| Test | Change | Verdict |
|---|---|---|
| `approved-retirement-is-dropped`, `second-removal-lets-both-vouch`, `csv_retired_issuer`, `plans_name_tokens`, `heirs` | Tokens outlive a retirement, and work at other signers (A7). The first two were changed after they failed. | As strict, for the new property |
| `TestATokenThatOthersServe…` | It no longer checks an issuer's own unsealed withdrawal. | **Slightly weaker** |
| `talking-machine-expires` | On a slow host it accepts a revocation in place of a resumption. | **Weaker than the shelved script.** The simulation covers the resumption. |
| The small depot's change of line | Its limit was raised from 5 s to 7 s. | **Put back,** and the product is mended. |
| `overtaken_test`, `farbehind_test`, `burst_test`, `jump_test`, and the censors | They know the message `Changed`. | As strict; `jump_test` is stricter. |

## Three that were put back

The next section has their second reading. [Their figures](tests-that-fail-now-and-then.md) are in an entry of their own.

| Test | Change |
|---|---|
| `TestATokenThatOthersServe…` | It checks the issuers again, both where every signer serves a token and where only its issuer does. |
| `talking-machine-expires` | The machine that returns must be resumed. As in the shelved script, the limit is 24 s, the one that talks must last 70 s, and one that stays off must be revoked. |
| `rotation-drops-every-caller` | No connection may pause for over 1 s, less any time in which the host did not run the script. **The product failed,** and is mended. A Call is now known by its length too. It still has 18 callers, and allows 16 new contacts. |
| tunnel `ResponseDroppedForWantOfACookie…` | After it failed on that fix. Its made-up response now names the initiation, as a real one does, and answers each once. Its limits are unchanged. |

## With the last changes to speed and calls

This covers all changes since 64087ee1, and the two to the upgrade tests just before. The reader made none of them. The verdicts are model-labelled.

| Test | Change | Verdict |
|---|---|---|
| `AMobileMachineOutlivesItsRelays` | Only its count of links changed, from two to three. But its network had three relays, so no case needed a relay that was not the machine's own. | Weaker, so **restored** with a fourth relay. The product passed. Only the new case fails if the machine visits no other relay. The restoration has no second reader. |
| Two other tests of mobile machines | Three links for two, and 30 dials for 20 in ten moves | As strict: it is still one dial for each link and move. |
| `idle-handheld-cost` | Three relays for two | Stricter. One run of 8 minutes on fa3c0cf6 gave 7.7 MB a day, and 92% of the time in silences. |
| `ATokenThatOthersServe…`, `talking-machine-expires` | Put back | Stricter. The case's limit on idleness is longer, but the machine that talks must last about three times that. |
| `rotation-drops-every-caller` | It times the pauses, and knows a Call by its length too. | Stricter. It excuses a stall of the script, and not one of the server, so a crowded host can fail it. |
| `ResponseDroppedForWantOfACookie…` | Its response names the initiation. | As strict. A new test covers a response that does not. |
| sim/fleet, the clone alarm | After it failed. A joiner's disk from before its first start counts as a restore across the key with which it applied. | Wider by that one case, which is right. That key must be in the log, and a key of the present run still excuses no alarm. |
| `e2e/promises`, the fork | After it failed. Enforcing rules are set first. | No check changed, and the old expectation was wrong. **Slightly weaker** as a load: no fork is played under rules that only report. |
| `FuzzFlow` | After it failed. It no longer expects the mark of a fork back. | As strict, since a flow has no such field |
| `EveryCommandIsTested…` | It looks for each command's exact name, in the generated reference. | As strict on tests and timing. **Weaker** on the manual, since a generated page has every command. |
| The upgrade tests | After they failed, they take the whole host, and run one for each four cores. | Their limits, loads and checks are the same. They no longer meet a crowded host, and starvation is the likely cause of those failures, not a proved one. |

The other changes follow a rename or a signature, or add seeds and cases.

### The lab

Its checker, clocks and scenarios changed only in their comments. These four changes move its figures, so a gain across them is not all the product's.

| Change | Verdict |
|---|---|
| A shaped stream takes a small write in its caller's time. | It removes an artefact. The write pays the same cap, delay and loss, and passes no earlier one. |
| The disk in memory keeps small writes without looking them up. | It removes the lab's own cost, and shares less memory. |
| The packets of a machine without UDP leave without a turn. | It removes a wait for other machines' work. It is slightly kind, since on a real host they would still wait for their own machine's posted work. |
| Relays may have hosts of their own. | That is another deployment, and no mended measurement. A figure from it must say so. |

### The code that those changes came with

The same reader went over the shipped code, and found one fault. Since dd0fe9ac a Confirm no longer waited for the caller's newest page, and nothing asked for that page.
So a callee that had missed the denial, and jumped to a checkpoint after its Answer, let a revoked caller in. In the simulation that lasted 50 to 250 ms, until its next look for pages.
It now fetches the pages of unconfirmed callers with those of its peers. Until a page comes, such a caller passes as a live peer would.

A server with 24 busy callers also rotated three times in a row, on a core that it shared with 20 busy loops. In two runs no connection broke, and the longest pauses were 0.5 and 1.3 s.
