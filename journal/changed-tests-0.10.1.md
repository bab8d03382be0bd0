# Tests that 0.10.1 changed

A fault test may be replaced only by one as strict. These verdicts are a second reader's, who made none of the changes, and are model-labelled. They cover each change to an existing test, script, fixture or checker from 97afe14d to cb91768d. They come from reading, unless a row gives a run. Added tests, and edits that only follow a new name or signature, are left out.

## Weaker

| Test | How | State |
|---|---|---|
| `TestTwoMachinesWithCredentialsNewerThanTheirHeadsNeedNoThird` | Its two pairs were swapped. The old order was run, and fails: a machine that has moved to a checkpoint keeps an honest peer out that is further behind. | Not restored. It narrows P6, as the price of doubts-5 ([why](one-head-for-every-pair.md)). No expected failure shows it. |
| `TestOneCallersProofHoldsUpNoOtherCaller`, now `TestAfterOneCallersProof…` | The second caller may now bring its page. The 500 ms stay. | Not restored; the same price. |
| `TestTwoMachinesThatMeetInAHotelStayMobile`, now `…SettleThere` | It asserts the opposite. No issue withdrew the old behaviour by name. | Not restored. It is the price of [life-4](bugs/bug-life-4-small-site-turns-mobile.md), and is in the changelog. |
| `TestAnEndWithoutUDPMakesTheSameContactOnOneLink` | It failed, and its workload got a block every 5 s, so no machine goes stale. | Accepted. The old workload fails at 4 of 8 seeds, on 97afe14d and now, since a stale machine may dial a relay. The limits stay. |
| `relays/overloaded-relays-answer-nobody` | A process was added that makes the kernel schedule the relays more finely, which eases the fault. Without it the new build failed both of its author's runs. The rest is stricter: 60% of the time needed and not 80%, 4.5 calls a second in 5 s and not 3.25 in 10 s, a revocation, and the recovery. | Neither version was run for this table. It asks for less than DL4: the rush is 1.7 times the capacity, and half of the capacity passes. |
| `e2e/hosts/names_test.go` | It no longer requires that reverse look-ups of mesh addresses stay away from the LAN's resolver, or that mesh names resolve over TCP at any resolver. | Not restored. The changelog withdraws both, though the issue named only short names. |
| The same file | It had dropped `dig +tcp` for outside names too, and a stranger's outside query at the diversion's port. It awaited a replica's short name, and so allowed a wrong answer first. | Restored. |
| `field/login-page-where-no-machine-is` | It no longer checked other ports during a login. | Restored for the revoked machine's address. A gateway beyond the head's last address gets every port during a login. |
| `TestAQueryThatAResolverSendsBackDoesNotGoRound` | 3 rounds, not 2. | Accepted: a lost query is now repeated twice. |
| `TestABusyCalleeRationsItsArithmeticForRings`, now `…ChecksNoRingsSignature` | A busy callee had to check 500 rings a second, and now checks none. | Follows the call's redesign. Nothing here shows that a callee which stays busy hears a ring. |
| `TestD6NoChangeUndoesWhatMachinesEnforce` | A kept machine may be ended once a removal without `--keep` was drafted, even one that was never approved. It is stricter otherwise: the log must agree with a quorum, and an unasked heal fails. | Not restored. |
| `TestUP3TheSwitchNeedsAQuorum…` | It failed when a new message shifted its seed. An old replica that led at the switch now has 3 s and one more change to step down. | Not restored. Its author measured 1.5 s, and says that the test passed only by its seed. |
| `TestG3TheLeaderSealsTheDenialOfASignerThatHasDied` | It failed likewise, and now repeats once on `ErrSignAgain`. | Accepted: the command repeats too, as it did in 0.10.0. |
| `names/hosts-resolver-refuses-its-containers` | It failed now and then, and now waits up to 5 s for what took 0.14 s. | Accepted. The script is new in this release. |
| `TestCopiesThatAreSealedAfresh…`, and `overload` in the agent's tests | Two seals, not one, after a pause. Two calm seconds before the rush. | Accepted. Both are new in this release. |

## Fixtures' dates

The blocks of the agent's WAN and of the relay's tests now follow the simulated clock. They start in 1970, as before, unless the test has a handheld. No limit or seed changed, so they are as strict as on 97afe14d. But true dates were tried first, and were given up when three tests failed.

With true dates in the WAN, two of the three now pass. The third is `TestAMachineThatHearsNothingElseLearnsFromItsPeer`, whose case "a head after 3s" misses its 3 s when the other machine calls:

| Code | Dates | Seeds that fail, of 8 | Its own seed |
|---|---|---|---|
| 97afe14d | 1970 | 2 | passes |
| 0.10.1 | 1970 | 2 | passes |
| 0.10.1 | true | 3 | fails |

So that case passes by its seed, and did before. The cause was not traced.

## Following a promise that was withdrawn

| Tests | What was withdrawn | What they require now |
|---|---|---|
| `revoke_wait`, `service/enforcement_test.go`, `api/api-wait-never-completes`, four scripts of `monitoring`, `field/download-through-ten-networks`, `field/handover-leaves-handheld-settled`, `field/wait-excuses-a-sites-only-machine` | A wait that excuses machines | A plain wait fails, and an allowed share is exact. |
| `census/sites_test.go` (deleted) | Sites in the census | `TestAPlainWaitFailsWhileAnyMemberHasNotConfirmed` |
| `sim/ends` (three tests), `ends/talking-machine-expires` | Revocation of a lasting machine for silence | It stays suspended. The month has an operator revoke it. |
| `ends/dead-machines-behind-a-new-router`, `upgrades/machines-dead-before-the-upgrade` | An end where silence cannot be judged | The machines stay in and are named. So life-5 and life-6 are `fixed` by the opposite result. |
| `ends/ended-pod-does-not-join-at-its-restart`, its control | A revoked pod that joins again | `suspensions/revoked-pod-joins-again` forbids it. |
| `thrift_test.go` (four tests, deleted) | The delay of writes | `TestP3AnIdleMachineKeepsEachHeadThroughAPowerCut` |
| `TestNewRulesNeverMeetOldTags` (deleted), `TestA2EarlierRules…`, `TestP7ALaterCheckpoint…` | A head for each pair | One head decides. The second has lost its one case that grants access. |
| Short names in `e2e/hosts`, `meshdns`, `gate/names_test.go`, `lib/lan_resolver.py` and three scripts of `names` | Short names | The full name gives the member or fails, and is not told to the LAN. |
| `daemon/visit_test.go`, `field/login-page-at-a-machines-address` | Login pages that open unasked | Nothing leaves unasked. A login opens more: the web ports of all addresses beyond the head's last. |
| `blocklist` (its model, and one test), `TestVR2…`, `TestG4…`, `denial_of_restored_signer` | A revocation that ends with its ticket | It stays. The model allows one hold for each ticket that is not burnt, and no longer for each that is unspent. |
| `TestWhatMissesItsEpoch…` (three successors), `TestAMachineKnownOnlyByItsEntry…`, `revoke_in_gap`, `TestAStricterRemoval…` | An overtaken denial that waits for a repeat | The log gets its effect. |
| `TestARemovalThatIsOutStands…` (two successors) | A discarded approval that still counts | It completes nothing, and calls off nothing that a quorum enforces. |
| `TestAHealGivesNoMachineBack…` | A heal that takes a tag given after the restore | The tag stays. |

## As strict

- `denial_left_over` and `TestARemovalIsNotDoneWhile…` keep the new heal away, by 2 s or by dropping votes, to reach the same alarm.
- `TestAFalseSlotForANameLeadsNowhere`, `TestACalleeTakesNoMoreCallsWhileConfirmsQueue…` and `TestAnEmptyMachineTalks…` check the same thing in the new design.
- `names/dead-resolver-ends-tcp-dns` changed only its set-up. `restores/backup-passes-a-replica-that-lost-blocks` deletes a store where it damaged one, and changed before any fix.
- `ends/talking-machine-expires` now has its machines on one bridge. Its firewall drops TCP between them only where the kernel filters bridges.
- Userspace tests keep 8 probes, where the product now has 60. The simulation's new costs are zero by default.

## Stricter

The gate's model (`TestP7EveryPairHas…`), `TestAMachineThatReturnedInLostBlocks…`, `TestAnAcceptedPermitRevokesWithEveryReplicaDown`, `TestAReleaseThatALaggingSigner…`, `TestOnlyOffersOfLargeSegments…`, `TestAStoreThatGoesDuringItsBackup…`, `TestA5NamesResolveThroughSystemdResolved`, `access_rules`, `recovery/reinstate-ignores-lost-blocks`, the helper `atHead`, and the runner's empty network namespace.

## Changed after that reading

Each of these was changed because it failed, and has had no second reader.

| Test | How |
|---|---|
| `depots/thief-passes-if-source-restarted` | Its set-up tells a half-fetched roster by the bytes sent, since `status` now shows the checkpoint. The verdict is unchanged. |
| `machines/half-caught-up-machine-lets-a-revoked-peer-in` | Its line often broke before the first call was through. It is now thin, and breaks just after that call. The verdict is unchanged: 0.10.0 failed 3 of 3 runs. Setting the scene again was tried first, and was not reliable. |
| `restores/restored-signer-looks-stolen` | It expected a revocation on a doubled ticket to end with `lapsed`. It now requires that it stays, with `unsealed`. |
| The blocklist's model | A heal no longer owes what was sealed before the fork. The old property required upkeep8-3. |
| `TestG4SealingEndsWhat…`, now `TestG4AReleaseEndsWhat…`, and `TestG4AThiefCannotFillTheLeader…` | They expected a thief's holds to end when the log spent their tickets. They now end at the release. That is weaker, as the price of doubts-8. |
| `connections/lost-prod-leaves-connection-hanging` | The whole script may take 500 s, not 175. On a slow host, opening its connections took 22 to 38 s a round, on 0.10.0 and 0.10.1 alike, and the resets 0.4 s. Its limit of 30 s for those stays. |
| `stale_signer_revoke` | The repeated name now exits with 3, as doubts-11 requires, and the machine is revoked by its identity. |
| Two tests of `cli/repeats_test.go` | Their stand-in no longer lists members as revoked. The assertions are the same. |
| `TestUP5AnOrderThatAnOldAgentHolds…` | It waits 2 s before the absent signer returns, as `denial_left_over` does. |

## The speed work

These verdicts are a second reader's, who made none of the changes, and are model-labelled. They cover each change to an existing test, script, checker or harness from e255270e to 0c498c00. They come from reading alone. Added tests, moved tests, and edits that only follow a new name or signature are left out.

### Weaker without good reason

| Test | How | What would restore it |
|---|---|---|
| `TestV5TwoMachinesThatRotatedAboveTheirHeadsNeedNoThird` | Its case "one rotated" failed P6 in the common ending, which can take the servers away. Now both cases wait for recovery before that ending. The two must still talk with no third. The limit behind the failure was already a known issue, and now has an expected failure, but only for one rotated machine. | Mend the gate, and delete the wait. (Since this reading, only "one rotated" waits.) |
| `TestW3ABusyMachineIsNoSourceAndDoesLittleForEachCaller` | The old limits did contradict the 19 callers that may be served. But those now have no limit of frames, and 128 KiB each for a copy of 86 KB. The most in all rises from 1,264 to 3,392 KiB. The other callers keep their limits. | Limit a served caller's frames, and its bytes to a copy and 16 KiB. |
| `TestASilentCalleeIsCalledAgainAndNeverDialled` | It failed when the stale caller's search for news drew a relay's agent port. Its workload got a block every 5 s, so it no longer has a stale caller. The limits stay. | Take the blocks out, and leave only the search's links out of the count. |
| `TestEveryRuleForWhatArrivesActsBeforeFragmentsAreJoined` | It skips empty chains, and so the new `fence-tracked`. When the lease is the mesh address, that chain has a rule which acts after the joining. An early rule drops fragments then, but this test does not build that case, and porch-12's script sends no fragment. | Add that lease as a case, and require the early drop. |
| `TestAnOrphanMissesNoneOfARunOfDenialsAndShoutsStayFew` | It is new in this work. When one seed gave 14 shouts, its bound went from 13 to 20. | Use 14, or derive the bound from the shouts that other depots prompt. |

### Weaker, following a deliberate change

| Test | What changed in the product | How |
|---|---|---|
| `TestNoPacketIsLostWhileAPairLeavesItsCircuit`, `TestAPairThatMetOnACircuitGoesDirectWithoutANewSession` (deleted) | A new caller no longer moves a pair off the circuit on which it met. | Old callers still do. `TestAnOldCallerMovesItsPeerOffACircuit…` checks their move to UDP in one session, but counts no lost packets and never goes direct. |
| `TestABusyCalleeIsCalledAgainAndNotDialled`, now `…NeverDialled` | A busy callee is never dialled. | It required a link after 5 to 10 s. It now forbids one for a minute, and bounds the copies. |
| `TestACallThatWaitsAtARelayOutlivesASecondRotation` | Calls turn to links later. | Its set-up waits 3 s for the circuit, not 2. Its limit of 2 s stays. |
| `TestNoWishIsFulfilledWhileAnApprovedAmendmentWaits` (deleted) | A barrier replaces the refusal. | `TestABarrierEndsOnlyTheProposalsThatWouldUndoAWish` checks the outcome in eight cases. The refusal also held under a leader of 0.10.0, and the barrier does not. |
| `TestBallotsForOneDepotNeverAddUpToMoreThanItsRate` | The longest silent no longer goes first (life-9). | It drops that order. It keeps the count, and adds that signers agree and that every machine has a turn. |
| `FuzzChecksums`, `BenchmarkCatchingUp`, half of `TestChangesLeadFromAnOlderRosterToANewerOne`, one of `accesstest.Questions` (deleted) | The fetch by checksums is gone. | They went with the code. |

### As strict

| Test | How |
|---|---|
| `TestG4AReleaseEndsWhatAThiefHasShownEachNode` | It failed by a race. The first signer now hears the replica before the machines start, which is the order that its result assumed. No assertion changed. |
| `TestAfterProbesWaits…` (deleted) | `TestDenialsGoFirstAndCallsLast` checks the order of the lanes that replace it. |
| `TestACallerThatIsToldBusy…`, `TestACalleeThatIsBehind…`, `TestACallForAForgottenFingerprint…`, `TestACalleesWishForALink…` | They follow the call's new states. Their counts and times stay. |
| Two floods of `e2e/badinput`, and `FuzzChanges` | They use the messages that remain. The request still asks for every entry of its pages. |
| `TestG3OnlyAHoldersOwnAnswer…` | It expects `Hold`, which the daemon used to set. |
| `TestAHandheldIsExcusedForOneSecondAfterItRoams`, `TestTheLastMachinesTimeIsDivided…` | Their fixtures follow the lab's checker. The expected figures stay. |

### Stricter

| Test | How |
|---|---|
| `TestAFirstCallIsQuickAtASite…`, `TestASmallDepotIsCallableSoon…`, `TestA6ASiteThatIsCutOff…` | They are no longer expected failures. The second tries six moments. |
| `TestAWaitAcceptsOnlyTheStatedShare…` | An unreached machine that is cut off must now fail the wait. |
| `TestP2AMachineIsStale…` | It runs for 800 s, not 80. |
| `TestAStepOfTheServersClocks…`, `TestWithoutAPolicy…`, `TestADeskPrefers…`, `TestA4TheCalleeCounts…`, `field/lease-at-own-address-ends-dns`, `names/names-fail-without-a-route` | They have more cases or assertions. |
| `relays/overloaded-relays-answer-nobody` | With the stall, the relays get 60% of the time that they need, not 150%. The case is still open. |
| `e2e/outside/cases` | Rows went from open to fixed, and none went back or was deleted. |

### The lab, the simulation and the loads

No scenario changed, and no limit of the lab.

| Change | Does it favour the product? |
|---|---|
| A link's dialler acts out the delay of a relay's site. | The delays are the same. But by its commit, the wires took a third of a relay's processor time. So part of a relay's gain over earlier runs is the lab's. |
| The checker counts roamers among the machines that must prove themselves after settling. | Hardly. It is stricter in a small fleet. At full size roamers now fill part of the 5,000, and a run had failed with 4,728 others. The machines that are tried are the same. |
| The conductor repeats a refused request for tokens. | Only in the set-up, where a signer's refusal no longer fails the run. |
| The trace credits a burst's first datagram, and a relay's delay is billed once. | No. They only divide a time among its causes, so that division is not comparable with earlier runs. |
| The simulation has a host's three lanes. | A little. Its denials always go first, where a host lets other work in after 100 ms. So it cannot show a denial that waits in a long flood. |
| The simulation remembers what calls overdraw. | Perhaps. That was added when `TestAnOverloadedServerPartsWithSilentPeers…` failed. A host takes a call after each round and keeps no debt, so the simulation can give other work more time. |
| A simulated frame no longer passes its link's opening. | No. A real link cannot lose a frame that way. |
| `oneCore`, in the agent's tests of overload, charges when the relay reads its clock. | No. The cost is the same, and a real clock would show it too. |
| `bench/crowd` pauses 1 to 2 s after "busy". | It eases a rush, but real callers now do the same. Part of a gain under overload is the callers'. |
| `hold` and `rotation-drops-every-caller` give the crowd all spare cores. | Not the server, which keeps its four. But a faster crowd can shorten a restart, so compare only runs of one script. |

### Changed after that reading

`TestG1NoSubmissionFromBeforeARecovery…` failed on a loaded host because its intruder's `join` gave up after 30 s, before the recovery through which it waits had ended. That command now has five minutes. No assertion changed, and nobody else has read this change.
