# Status of 0.9.1

This release only fixes bugs. [Known issues](../docs/known-issues.md) describes those that are open, [`cases`](../e2e/outside/cases) gives the state of each script, and [the index](bugs/index.md#091) has a page for each fix.

| Shown on real processes | Count | Fixed | Open |
|---|---|---|---|
| Reported against 0.9.0 | 95 | 95 | 0 |
| The dashboard's | 10 | 10 | 0 |
| Found since (ledger, firstday, roaming, storm, newuser, branchsite, tally, dayone, links, census, opening, routes, judged, the judge, random schedules and CI) | 101 | 92 | 9 |
| Found by testing the fixes (recheck, retrial, refork, resign, reask, repath, rewait, retell, relink, repeal, sounded, paused, together, behind, renewed, waited, pinged) | 81 | 69 | 12 |

"Fixed" means that the script or browser test passes, which for some is because the fix that caused them was undone. Many pages name a narrower case that remains, and the known issues list those.
upkeep-3, dayone-5, links-1, tally-1, repeal-1, census-8, opening-1 and opening-2 are only narrowed. vouch-1 has only an alarm, and repeal-3 only advice.

## Open, worst first

- **A good machine is revoked:** tally-4. [Three fixes were built and undone](bugs/bug-tally-4-void-removal-revokes.md), since each lost something that had been approved. The last could perhaps be mended for retirements. Narrower cases of tally-1, repeal-1 and K5 remain.
- **An intruder stays in:** storm-9. An alarm and the commands name it, but SI18 is [not restored](signers-cannot-tell.md).
- **A leaked token stays live:** paused-3, if a withdrawal that exited with 5 is not repeated. No fix was tried. Storing the sleep with the command's date is the one to try, and would mend together-6 too.
- **After a rollback of all servers:** [K4's general fix was undone](bugs/bug-K4-fork-within-one-run.md), and census-3 and the rest of K28 have fixes that nobody has tried. storm-4 and refork-4 are only narrowed, by timers.
- **Overload:** `peak-fifth`, `firm-peak-fifth`, `rush-small`, `full-uplink` and `backlog-then-burst` still break P6. `backlog-then-burst` stays late after its load fits again, and so is a bug. P2 broke in `peak-fifth` on 16 cores, in one run of `thinner-link` in six, and in one of `firm-peak-fifth` whose cores waited long for the hardware. See [the trace](overload.md).
- **Caused by fixes:** recheck-2, recheck-3, refork-3, retrial-3, relink-4, census-2, census-9, judged-1 and waited-1. Each old bug was worse. Fixes for the first three were undone, because they revoked good machines. Two attempts at relink-4 failed, and the fixes for census-2 and census-9 were undone.
- **Waits:** relink-3, and [a lagging machine's slow start](bugs/bug-X3-lagging-machine-waits-for-a-silent-parent.md). Fixes for K30, K36 and K42 were tried and dropped.
- **A wait that says too much:** waited-2 has [a fix left to try](bugs/bug-behind-4-waits-count-from-their-own-start.md).
- **Untrue answers:** newuser-11, opening-3 and pinged-1, for which no fix was built. Those for upkeep-3, a mistyped token ID and an old agent's `leave` were undone.
- **The narrow cases** have [expected failures](expected-failures.md), but no fix was tried for most.
- **Not traced:** a removed replica that is left running raises a `gap` alarm. `rotate` once blamed the disk after a freeze of 7 s (the load's seed 12006), and a stream once stalled for 10.5 s (12011). A userspace transfer once stalled for 53 s at 3% loss. Calls between a proxied site and a moved laptop once took 26 s on a busy host.
  In single runs, some pairs did not connect at very long round trips: 6 s directly, 3 s by a relay and 2 s by TLS.

## Items from the project's records

| State | Items |
|---|---|
| Fixed | K7, K10, K15, K17, K23, K24, K44, K45, K76, K77, X1, X8, review-1, review-3, review-4, review-7, review-9, review-12 |
| Narrowed | K2 to K5, K12 to K14, K28, K31, K34, K41, K43, K47, K50, K51, K64, K69, K73, review-2, review-6, review-8 |
| Cause removed, but not proved | X2 and X7. K72 held on 100 seeds. X9: `large-depots` passed three times, but its join was not tried on real processes. |
| Argued, for [signers](signers-cannot-tell.md), [forks](forks-that-cannot-be-told.md) and [checks](checks-that-were-weakened.md) | K6, K9, K11, K16, K49, K52, K54 to K56, K59, K60, K63, K65, K66, K68. K9 and K14 were not tried on real processes. K18 did not show in two runs. |
| Left on purpose | K19 to K22, K26, K27, K38, K39, X5 |
| Open, with an expected failure | K8, K25, K30, K35 to K37, K40, K42, K46, K48, K53, K57, K58, K67, K70, K71, K74. K61 and K62 keep their ceilings above it. |
| Open, with none of their own | K1, K29, K32, K33, K75, X3, X4, review-5 |

## Promises that the manual now states more weakly

- SI18 (storm-9), RE5 (a depot is called only through relays that its roots reach), and a new forward on a disk that takes no writes (K24).
- RE3: a caller turns to a link after 1.5 s, where it was 0.4 s, or after 10 s if the callee is busy. While its depot downloads, it can wait 20 s to compare denials with a distant peer.
- G6: a machine that has lost state waits for a quorum's answers (K7), and a coordinator that withholds a seal can prolong that.
- A stolen signer's removal is sealed only on a replica's word that a quorum would remain (quorum-1). It is enforced at once.
- A fork that lost a release, or a refill of a spent budget, heals only with approvers (tally-1). A repeated `depot close` adds no reason (dayone-1).
- `list --depot` is no longer called always whole (newuser-11), and a stand-in's identity need not resemble the real one (opening-3).
- A revocation just after a pause can lapse, with an alarm, if its signer was released during that pause (census-1).
- The manual's contradictions were settled by wording alone, in favour of what the product does. So a stolen signer "cannot stop the others from vouching", where it could not "halt enrolment": it can still withdraw every token.

## The work that did not land

The commits 641ff2f8 and 104b2bd1 are gone. Their last tree is kept as a2454cdd, and the next commit undoes it. It holds access rules, DNS names, expiry, speed work and a rewritten manual.
Most of its fixes were brought over. These were not (X6):

- One room for waiting denials (K13), which needs blocks that 0.9.0 refuses, and its narrowing of K9.
- Its fixes for thin lines and for links through several relays. Half of its fix for frozen roots (K42) was tried, and did not help.
- The queues of poll answers in replicas and roots.

It also left open a clone alarm without a clone in the soak (seed 90117), and a stolen signer's rotated machine that a page alone lets in while agents of 0.8.0 are supported. Neither was tried here.

## Checks

- Seven records under load, with forks, wrong clocks, power cuts and hung disks, lost or reordered no acknowledged update. They were made before most of the fixes for answers and forks. On nearly saturated cores the judge found ten breaches in six of them: four are explained, five are late calls with a likely cause, and a relay's stall of 7 s after a step of its clock is not. The stricter judge shows two more, which are untraced.
- Nine later records, of about 11,000 commands under every kind of fault, lost or reordered no acknowledged change. They showed tally-6 and tally-7, and were made before the fixes for tally, dayone and links.
- On a9b7ca75, networks of 0.8.0 and 0.9.0 were upgraded node by node under traffic, and stores and backups of 0.5.0 to 0.9.0 opened. The README's two commands passed there on two shared cores without root; the tests took 57 minutes.
- On a9b7ca75 the soak and the NAT matrix passed, and 57 fuzz targets found nothing in a minute each. They were not repeated after the later fixes. The soak's worker ended at 1,060 MB, against 844 MB on 22a8bab; that gap is not traced.
- On a9b7ca75 and 823547a5, 273 of 275 random schedules passed, 5,999 of 6,000 simulation seeds and 7 of 8 runs of `e2e/promises`. One failure was checks-1, which is fixed, and one a starved host. The two others are mistakes of the checkers, which remain (schedule 919422 and seed 1091900308).
- 17 further records, of 20,586 commands on a9b7ca75, lost no acknowledged update, and no head went back. Their 104 breaches were census-7 to census-9, known issues, errors of the judge, starved processes and three untraced leads. The load has no upgrades or hijacked replicas.
- Three more, of 2,071 commands, covered every fault after the last fixes. One was on 69725f1d, after which only `ping` changed, and had no breach. The other two showed judged-1, the fast clock's known refusals, and a mistake of the judge about a depot without relays. R16 had no case in them, and R5 still excuses a removed signer for a whole record.
- These fixes were only read, and tried by nobody but their authors: those of relink, review-3, review-12, desk-16, K13, the second of 8.6, and K43 against a liar.
- Many new tests in Go, and the dashboard's, were not run without their fixes; the finds' scripts were. roaming-4, ledger-6, ledger-9, reask-4, reask-8 and reask-9 have only scripts.
- Two whole runs of the tests side by side, without taking turns, gave a load of 500. Every package under `internal` passed both. Most of `e2e` ran out of time, as did `dpkg` in its set-ups; those failures were not traced one by one.
- `smoke` once stalled for 11 s straight after `go test`. Slow disks did not repeat that: with 90 hung disks the slowest call took 0.36 s. Cases 6.44 and 4.11 each failed once on overloaded cores, and were not traced.
- The outside cases use a quarter of a core each. Each now keeps to four cores, and the whole list takes 13 minutes on 32.
- [Performance](../docs/performance.md) has the full-size runs against 0.9.0, of commits a9b7ca75 to 823547a5. None broke P1, P3, P4 or P5. `large-depots` and `thin-link` passed. Four `-quarter` scenarios were last run on fe1068c6, where they kept every promise. `cold-storm-quarter` failed once with every promise kept; by reading, the lab asks for a transfer 2 s after an outage.
- Five tests failed once each on a busy host, and each led to a bug of the product: cases 8.5, 8.6 and 8.29, `TestADownloadOutlivesALostSegment…` and `TestPingWhyAndDoctor…`.
- `TestAFullUplinkSlowsADepot…` passes at 0.51 against a limit of 0.50, and its expected miss grew from 16.5 to 20.4 s. A 300-machine `large-depots` was once worse than on 0.9.0, and has not been compared again.

## Fault tests that changed

Each was read by someone who did not change it, but for the script of repeal-3. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| The lab's removal of a stolen signer | **Easier:** it first waits up to 60 s for that signer's joins, where it waited 5 s. Machines that join later are rightly shut out. No check changed. |
| `TestBadRequestsAreRefusedAndChangeNothing` | **Narrower:** its flood comes from an address that has shown no permit. The old form required field-3. |
| `TestAMachineThatWatchesADownload…`, which is new | **Narrowed** to pages, with the code. No test holds that blocks and denials are shared whole. |
| `TestC23PowerCutAtEveryWriteOfAReplica` | Changed after it failed. It holds a replica to what it called stored or saved, and no longer to a block in memory. |
| `TestG4AFloodIsBoundedNewsAndEndsForGood` | As strict. Changed after it failed: its flood is topped up. It failed 9 of 60 seeds on 0.9.0, and now none. |
| `TestG4AReleaseEndsAThiefsDenials…`, "dated now" | As strict on safety. Changed after it failed: it awaits the signers' refusal, where it required a stalled log. |
| `TestRepeatingARemovalLaterDoesNotMoveItsCutOff` | As strict on safety. A second heir must refuse and name the height. |
| `TestRelaysCarryTrafficBetweenNATs…` | As strict. Its set-up closes the direct path. |
| The mutant "ledger not synced" | As strict. Its search stops at the finding, after it ran out of time on a busy host. |
| `recover` | Changed after it failed once. It stops the machines that still hold lost blocks before an empty signer starts; that signer had got the whole log, apparently from one of them. |
| `TestANodeThatIsPausedBetweenTwoCalls…` | Changed after it failed once. Its proxy now waits until the node has stopped, and has passed the hang-up on before the node wakes. Both races were found by reading. |
| The power cuts of `edge/kv` | As strict |
| The tests of K23, K24, K44 and K45, of `--wait`'s excuses, and the scripts of servers-1 and servers-4 | Stricter |
| `TestOneWrongClockAmongTheOthers…` | It has its old form again, and the product was fixed. |
| The lab's check of P4 | After it failed: **weaker** before a join's receipt, when no credential is owed, and stricter after it. |
| The lab's rotations | **Weaker,** after a failure: it repeats an order that a full disk refused, where it waited for ever. |
| The judge's check of joins | **Weaker,** after it failed: it accepts "revoked" for a machine that the load had asked to revoke. Its other checks lost excuses. |
| `meet/busy_test.go` | Stricter. With late timers it is an expected failure. |
| `TestV2EvidenceWithoutEnd…` | After its set-up failed on 9 seeds of 20, it waits for one renewal. It keeps its burst, as its reader asked, and gains a slow form. |
| `TestAServerThatIsBehindAFork…` and `TestASignerThatWasOutOfReach…`, which are new | Their fixes were partly undone, so their hardest cases are expected failures. |
| `TestAnApprovalThatIsGivenOnAnOldDisk…` and `TestAMachineThatWasSignedAgain…` | No longer expected failures, but **each gained a wait of 1 s**, the first after it failed. The forms without it are expected failures. |
| `TestARootInMidFill…`, two tests of cut-offs in an outage, K76's script, and the lab's liars and intruders | Stricter. servers-3's script has its strict form again. |
| `c22_answers`, `tokens_used_in_a_gap`, `unattended` and two tests of `audit` | As strict. They expect the new exit codes, or give a flag once. |
| `e2e/outside/run` | No limit changed. Three cases share each group of four cores. |
| `TestAStolenSignersRemovalNeverWaits…` | **Weaker.** It required the seal that ends the quorum. With lying replicas it is now an expected failure. |
| `TestSignersThatHoldASealed…`, which is new | **Weaker,** for rewait-1. A lock on a rotation is an expected failure. |
| `TestAReturningSignerDoesNotRenew…`, `close_again_with_a_reason` and tally-1's script | **Weaker,** as their fixes need: an alarm for a proposal, no added reason, and a release that an operator repeats. |
| The judge and its load | **Weaker,** after failures. It excuses a cut-off asker's `unasked` and `unreached`, a replica that reaches no quorum, and a refusal by a clock that is 12 h fast. The load refills before a recovery. |
| `TestC23NoVoteLeavesBeforeItIsOnDisk` | As strict. Changed after it failed: it waits for an idle disk, so that the fault hits the vote. |
| Four scripts of `record`, `TestG1WhatTheCoordinatorDelays…`, and tally-2's and K28's scripts | As strict |
| The tests of K3, K43, K47, reask-6, reask-11, `attest` and G6, the burst on 1 Mbit/s, and storm-9's script | Stricter. K43's holds only for signed questions. |
| Both `TestAMachineOnAFullLine…`, the knock's test and `TestAVoidRetirement…`, which are new | **Weaker,** since their fixes were undone: no page for 3 s, a link within 2 s, and an expected failure. |
| The scripts of rewait-5 and repeal-3, which are new | The first waits for an epoch, after it failed once. The second follows the alarm's new advice. |
| The judge, for census-4 | Stricter overall: a fast clock excuses nothing, and approvers are always checked. **Weaker** in three places, after false breaches: a released signer's `lapsed` alarm, a removed signer's refused backup, and a change's own revocations. |
| `TestAReturningSignerDoesNotRenew…` and `TestNoClockMakesAReleased…` | As strict. They expect the new error of census-6. |
| `close_again_with_a_reason`, the mistyped depot's test, and `TestARetirementThatIsApprovedInAnOutageOutlasts…` | Stricter |
| `TestPingWhyAndDoctor…` | Stricter, after it failed and the product was fixed: its last step always has a live peer. |
| `TestC11ResetAcceptsAnOlderTimestamp` and `TestARestartedPeerIsReported…` | Their set-up waits for a closed port to be free, after the first failed to bind once. That a starting process held the socket is inferred. No check changed. |
| The twelve `-known-misses` flags, `FuzzApprovalBehind` and four set-ups | As strict. They were merged into shared code. |

## Noticed and left

- `replica/released.go` is a timer and a match on an error's text. It keeps the log going beside signers of 0.9.0, and should go with their support. `feed/bearing.go` and `replica/postdated.go` are timers too.
- `service/stranded.go` is a timer at the wrong depth: a machine's answer to a poll could name its parents. The signer dates a command in four ways, which could be one.
- upkeep-4 logs a permit's spending as an expired token. After upkeep-3, a mistyped label ends the tokens labelled `(lost)`.
- The wait for a turn counts towards `go test`'s time limit, so the README's `-timeout 30m` is needed.
