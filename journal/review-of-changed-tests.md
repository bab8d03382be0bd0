# Review of the tests that changed since 0.8.0

**Rule.** A test of withdrawn behaviour is replaced by one as strict for the new rule. A test is retired only with its mechanism.
No fault test's limits, timing, workload or seed change to make it pass, and no checker excuses a known bug.

## What was read

The diff against 0.8.0 (b6345513) of:

- the tests of `role/agent`, its store, `role/replica`, `protocol` and `edge`, and the signer's start-up tests
- `sim/fleet`, `sim/traffic`, `sim/mutants`, `lab/check`, `e2e/promises` and `e2e/outside/record/judge`
- `e2e/hosts`, `e2e/upgrade`, the Go files of `e2e`, `.ci`, `e2e/outside/cases` and the changed scripts of `e2e/outside/machines`

The tests of tokens, denials, addresses, answers and branches have reviews of their own. Deleted outside scripts were judged by their names and the reasons given, and were not read.
Only the tests that this review changed or measured were run. The mutants were not.

## Restored

| Weakening | What became of it |
|---|---|
| `TestWhomAMachineHasShutOut…` let a full disk wait for the servers whenever the agent's own status said that its journal had overflowed. | No row needs that excuse. It is removed. |
| `TestJ2AFullDiskKeepsTheFirstDenial…` ran under the first rules, though it reads no old file. | It runs under version 3. |
| `TestV1TheNewestEpoch…` no longer checked the whole head. | It requires the newest. |
| Three tests of cut-offs and crowds on a full disk went with the lists of shut-out machines, though their outcomes still matter. | Two pass against the reserve. The third found the fault below. |
| Two start-up tests moved from 60 s to 18 s and from 30 s to 19 s, inside the new limit of 20 s. | `latestart_test.go` has the old times for both waits that have no limit: after a backup, and before version 3. |
| The rolling upgrade no longer rotated keys while the replicas, or the signers, were half upgraded. | `TestU2…` does so at both points. |
| `container-udp-reaches-successor` was marked fixed after its addresses stopped wrapping. The fault remains when they wrap. | The old script is `container-udp-reaches-next-holder`, an expected failure. |
| `BenchmarkADay` joined every machine with one token, recorded before the measurement. | Each join issues its own again. That makes 12,012 blocks a day in place of 10,020, and 22.2 MB for a leaf in place of 20.4 (one simulated run each). |

## Still weaker

**A roster that outgrows the reserve of a full disk.** `TestAFullDiskFollowsThousandsOfJoins…` only asks that some later head was stored, and after its 3,000 joins the last one is not.
After a reboot the machine refuses the revoked one, but it also passes no other traffic until a node brings that head. 0.8.0 talked to a peer that was behind, as the same test shows on its code.
`TestAFullDiskThatTheRosterHasOutgrown…` is the expected failure.

The rest follow from the new rules.

| Test | What it no longer requires |
|---|---|
| `TestAPairThatHasLostNothing…`, `TestALostDenialThatTheLogHasSettled…`, `TestWhomAMachineHasShutOut…`, `upgrade-on-read-only-disk-parts-a-pair`, P6 in `sim/fleet` | Traffic without servers after a read-only boot or a lost journal (G6). |
| `TestRestoredMachinesTalk…`, the `restored-fleet-*` scripts | That a wholly restored fleet goes on unaided. They run `recover` or reboot the hosts, and a machine whose key was replaced needs the servers. |
| `TestTheListeningBegins…` | That signers restored from images under version 3 wait for depots beyond 20 s. The fork is superseded instead (G5). |
| `TestV6ANewerAuthorityAlone…` | That a denial is taken after its signer's removal. With that variant put back, the machine refuses the denial. |
| `TestDenialsWithAStolenSigner…`, `TestG4AFlood…` | That nodes agree on a thief's unsealed denials, and that a flood ends without a seal or a release (G4). |
| `TestRandomFaults`, the judges of `sim/fleet` and `record` | That one restore raises no clone alarm (G8). |
| The three tests of a firewall that drops the whole mesh | "Not ready" without `--must-let-in` (G8). |
| `TestU1…`, `upgraded-replicas-pass-for-restored` | That servers of 0.7.0 or older go on unasked while a machine is off, that their open change of policy outlasts that wait, and that revocations of 0.5.0 and 0.6.0 are sealed unasked. |
| `TestU2…` | An upgrade of the signers before the replicas (U2). |
| The pardon tests, and the scripts that ran 0.7.0 beside new programs | Anything. A machine that missed a pardon of 0.5.0 is no longer sent it. |
| Joins in `sim/fleet`, and the bursts of `sim/traffic` | A token for each machine, since issuing one now needs a quorum. |

## Found sound

- Feed's byte limits rose by the growth of an entry: 3,712 bytes for each page, and 30 for each changed entry.
- The limit of 40 KiB in "compacting" still tells the two states apart. The file has 126,259 bytes before, and 30,593 after.
- The lab's P2 accepts an earlier block only for a machine whose command has a true receipt.
- The judges of `e2e/promises` and `lab/check` lost excuses for lapsed denials and old agents. `record/judge` counts `unreached` as no answer, so it still needs a fault on the poll's way.
- Fewer seeds run only under `-short`, which the CI does not use.

# Second review: the changes from 6e5bd679 to cd0a2008

Every change to an existing test, outside script, judge, mutant, simulator file or lab file was read, by a reader who wrote none of them.
Only the tests that this review changed, and the old forms of four others, were run. The mutants, the lab and `record/load` were not.

The largest loss was in tests that had **not** changed. Their liars speak the download protocol of 0.8.0, most of which machines now ignore, so they passed without their fault.

## Restored

| Weakening | What became of it |
|---|---|
| No liar of `TestW2NoWord…` sent a manifest. | Three new lies do. **Two miss the limit of 2 s:** a true manifest with no chunks (up to 3.9 s on 12 seeds), and the unsigned manifest of a false denial (2.8 s). They are expected failures, held to 5 s. |
| The feed's liars sent only `Part`, `Coming` and `Announcement`. | `falsechunks_test.go` tells the same lies with manifests and chunks, and passes the old limits. |
| `TestAContactsProofWaitsForADownloadOnlySoLong` was deleted with no replacement. | `TestAContactsProofWaitsForNoDownload` requires the proof in 1 s, in mid-download. |
| `TestNewcomersKeepTheirPlaces…` counted only rosters that cross whole. | It also counts those in chunks. None crosses. |
| The two bursts of joins told each member to catch up, which is not what an idle agent does. | They also run unprompted. The denial has the old limit (it takes 90 ms in the first), and the block one round more (4.8 s). |
| `TestRoutineBlocksShareAWave…` counted waves in another depot than the one whose root has each block early. | It counts there too, with the old limit. |
| `TestARecoveryEndsWhatASignerHeld…` gained a censor. | It runs with and without. Each signer must be set back, or have the blocks again. |
| `TestD6NoChange…` excused G3's third way after any cut of the budget, though its comment said an earlier one. | The cut must have had its approvals before the witness held the denial. All 40 seeds pass. |
| The judge's R6 let a machine be "off" for a fault of its disk, or during any cut that listed it. Most cuts list every node. | It must be dead, frozen, or cut from the signer; behind NAT, also from a replica or its depot. Tried on seven made-up records only. |
| `full-run-raises-no-alarm` went from 2 blocks to 16, so a late alarm passed. | After each block the copy must have changed, or the alarm be up. |
| The new `TestOutcomeOf…` excused their known misses at any size. At 0.1 Mbit/s that was every limit. | Each miss has a ceiling, set from today's results. The row in the known issues now names them all. |

## Each fault test that changed

| Test | Change | Verdict |
|---|---|---|
| Outside 6.45, `full-run-raises-no-alarm` | Workload: 16 blocks for 2 | Sound, since appends fit the last page. Tightened. |
| Outside 3.23, `container-udp-reaches-next-holder` | The container has a process | Sound. The old script still fails, and runs as `unlisted`. So the bug is mended in part. |
| Outside 4.32, `restored-fleet-with-read-only-disk-stops` | Requires a stop until `recover` | Strict for the new rule. **The rule changed, and the product did not.** |
| U7a, `TestALargeDepotOnAThinLineDelaysSealing…` | A new test requires the delay | The same: accepted, not mended. |
| The judge's R6 | Excuses machines that are off | Was too wide. Tightened. |
| `TestD6NoChange…` | Excuses G3's third way | Was too wide. Tightened. |
| The two bursts of joins | Members prompted | Restored. Unprompted, the block's limit is 4 s later than in 0.8.0. |
| `TestRoutineBlocksShareAWave…` | Leaves left out | Count restored. A leaf's limit is 5 s for 1 s, in `turns_test.go`. |
| `TestARecoveryEndsWhatASignerHeld…` | Blocks withheld | Restored. |
| `TestAContactsProofWaits…` | Deleted | Replaced. |
| `TestADownloadIsAskedForElsewhere…` | The source is a server | **Weaker, by F3.** The old form fails: a slow parent's whole push no longer stops a second download. An attempt to stage a machine of another depot as the source began no download from it, so that is not covered. |
| `TestALargeRevocationCrossesAThinUplink…` | Counts bytes of pieces | As strict. |
| `TestALeaderWithASlowDisk…` | Timing: the hand-over by 500 ms, not by the receipt | Sound. The receipt now comes first, and must in 50 ms. |
| `TestV6AKeptMachine…` | The receipt is withheld too | Sound. The old form passes again as well. |
| `TestRelaysCarryTraffic…UntilARevocation` | curl unbuffered, errors apart | Sound. Any byte received still fails it. |
| `TestALANInTheMeshsRange…` | The LAN has no default route | **Weaker, by N10's new wording.** The old host now joins with a warning, and `doctor` on its peer need not name the cause. |
| `TestAHeadThatHasNoRoomAnywhereIsOwed`, and the store's other tests of a full disk | The journal is full too; traffic is required | Sound, and most are stricter. |
| `sim/fleet`, all seeds | Contacts go by datagram | **Less cover.** Random faults now meet the TLS contact only as a fallback, while the fleet's liars call only by TLS. |
| `sim/fleet/leap.go` | Rotates no revoked extra | Sound. The harness had panicked, and no check changed. |
| `e2e/upgrade/stores_test.go` | Leaves out the new field `revoked` | Sound. It is required on exactly the revoked machines. |
| `TestWhatCannotBeRepairedIsReported`, and the impostors of `e2e` | The set-up waits for a stopped agent, or a free port | Sound. Faults and assertions are the same. |
| Eight mutants | Follow their code | Each makes the same fault, or a wider one. |

Four expected failures in Go became strict tests. No seed was changed or dropped, though new random draws changed every trace.

## The lab

It shares no verdict, drops no sample and skips no sync. Signers' datagrams pass the same NAT, loss, cuts and queues as others, and now pay for the signer's own distance too.
Three changes help the figures, and a comparison with 0.8.0 must name them. None was measured by itself.

- **Roster pages are shared at 40,000 machines on one host**, where they were not. Each machine still computes and hashes its own first, and the report says so, which is the lab's rule. But the heap is far smaller, which spares the collector and the caches. The threshold is fixed, and does not follow the host's memory.
- **Approvals are gathered in parallel.** Their time counts in a burst's `enforced_ms`, so part of any gain there is the lab's.
- **A contact's datagrams take no turn.** Nor did the frames that they replace. On a crowded host that still puts first exchanges ahead of other machines' blocks.

## Not covered

- The lab's lying coordinator forges no manifest or chunk, and its intruders do not call by datagram.
- A test that alters `Blocks` or `Pages` in the simulator alters nothing that travels in chunks. Withholding still works.
- `TestARootInMidFillDoesNotTellItsDepotToWaitForIt` looks for a message that is no longer sent for that purpose.

# Third review: the lab's firm tests, and two tests of floods and downloads

The reader wrote none of these tests, and none of their changes.

## `cmd/meshlab/firm_test.go`

The file is newer than 0.8.0, so it was read against its own first form. Each scenario then ran 20 times on a52bddbd, five at a time on eight cores.

| Loosening | Measured | Verdict | Now |
|---|---|---|---|
| With no NAT, it allowed no relayed exchange, then a half, then a sixth. | 0 or 1 of about 141; 1 in five runs | The reason is sound, since 0.4% of packets are lost and a relay may win. A sixth was 23 times what happens. | One for each 30 direct, which is 4 |
| Behind NAT, any number could be late, and then a fifth (31 of 158). | None late. The slowest took 4.6 s, and 2 to 6 took over 3 s. | **Too wide.** The first form said that the run must pass once relays exist. It does, but with 0.4 s to spare, and the known issue is real. | A twenty-fifth, which is 6 |
| Behind NAT, exit code 1 passed, and nothing looked at the report's `record`. | Nothing missing | **A hole:** a run with missing samples passed. | Only a transfer that did not flow may be missing |
| Both skip under `-short`. | | Sound. The CI does not use it. | |

## Others

These two were read, and not run.

| Test | Change | Verdict |
|---|---|---|
| `TestF3OnlyNewVerifiedChunks…` | Chunks are pulled, where they were pushed | As strict: the same six cases, with the same limits. |
| `TestG4AFloodIsBoundedNews…` | Workload: the script also fills the room for machines above the head | **Weaker.** It had failed on one seed in five, and the script changed where the product did not. It now shows that news ends after two budgets, and G4 says one. The security page admits a second budget only for a machine that restarts behind the log. |

# Fourth review: every change from 790759f8 to 8317350d

The reader wrote none of these changes, and read each diff. It also read the changes to several fault tests that are themselves newer than that commit.

## Weaker

| Test | Change | Verdict | Now |
|---|---|---|---|
| `TestG4AFloodIsBoundedNews…` | The script filled the thief's second room, which hid that there is one. | A node takes two budgets: one in force, and one that waits for machines above its head. G4 says one. | The first script runs again. News of a member fails it, and the second budget is an expected failure. |
| The simulation's judge of G6 | It excused a restart if no run had written a tmpfs copy. | The excuse went by the product's own output, so an agent that wrote the copy late, or never, passed. | Only runs of under 50 ms are excused. Both seeds that prompted the change still pass. It remains looser than before by that window. |
| `TestTheWindowFillsALineAndKeepsItsQueueShort` | Workload: its stream stopped being a small object's, in the commit that widened such streams' window (fe10d507). | The old form fails on 4 of 12 lines. The worst queue is 874 ms against 564. A real small object ends long before the test's minute. | Both forms run, and both are strict. The product was mended in c2ddfb2d. |
| `TestAtThreeTimesItsLoadACallee…` | Timing: every call was served or declined in 1 s. Now each hears something in 0.3 s, and all are served in 3.3 s. | It follows a new design, and is stricter in that nobody is refused. The rate and the callee's own wait have the same limits. | Unchanged |
| The lab's P7 | A machine may apply the rules of any checkpoint that it has seen. | The product must now do so, but the checker only allows it. So the lab would not notice a late use of rules from a checkpoint. | Unchanged. The gate's tests require it. |
| `e2e/promises`, denials | A cut-off signer's own "blocked" is no longer a claim that the denial spreads. | Fewer claims are judged, for a sound reason. The API's claims were added. | Unchanged |

The flood "of machines that are out" fails on seed 4, with or without these changes. There the first flood draws only two members, so the room is not full. The CI runs seed 1.

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `TestW2NoWordKeeps…`, `TestOutcomeOfABurstOfRevocations`, `TestOutcomeOfADepotThatWasAway` | Expected failures became limits | Stricter |
| `TestADeadSignersDenialOfAnUnknownMachineIsSealed` | The same | Stricter. Its old assertions go on in the case without a binding. |
| `TestF3OnlyNewVerifiedChunks…` | Chunks are pulled | The same six cases and limits |
| `TestASharedDenialWaitsForItsSendersOffer…` | Deleted | Pushed chunks are gone, and so is the clause that it tested. |
| `TestAnswersThatAStallHasBunched…` | The answers are 1 ms apart | The old form passes too. |
| `TestOneCallersProofHoldsUpNoOtherCaller` | Another page changes, and other frames are withheld | Sound. With the old page the test's own precondition fails. The limit is the same. |
| `TestSignersAskMachinesBehindNAT…` | 4 s pass before the machine stops | Sound. Only a machine that has answered a summons now expires. |
| `cmd/meshlab/firm_test.go`, `paused-servers-lose-revocation` | Narrower excuses, and a new way to fail | Stricter |
| The record's judge: R1 and R3, R8 | Exit 3 passes for a true predecessor; R8's doctored packet is one that counts | Sound |
| The record's load | An interrupted join has the flags of its repeat | Sound. The crash and its timing are the same. |
| `e2e/promises`: `revoke true` | A repeat may have a receipt | That receipt must fit the log, and a new spoiler shows it. |
| `e2e/promises`: the driver | Plans | `plain` keeps every fault, and gains load. A run by hand has one plain network, where it had four. |
| The lab's P6 | Leaves out the time in which rules forbid a call | Sound. A load that picks such pairs fails the run. |
| `TestDamageToAnyRowIsReported`, and three more of the ledger | Follow the packed store | It still excuses two indexes. A revoked name must now be exact at once. |
| Three mutants | Follow their code | Each makes the same fault. |
| The refusals of rules in settings and scenarios | Rules now exist | Replaced by refusals of bad values |
| `BenchmarkAPI` | A new figure, from socket to socket | The old one is still reported. Compare like with like. |

The reader changed the filter's plain model, to refuse what the repair in [the check of rules](check-rules.md) refuses.

## A second reading of those four changes

| Test | Verdict |
|---|---|
| The filter's plain model | Stricter. It only removes a case: a port that has answered a SYN is no longer taken for the caller of an unknown flow. |
| The flood of G4 | Stricter than the script that it replaced, which still runs. It is looser than G4 by one budget of denials above the head. That is an expected failure, and any more fail the test. |
| The judge of G6 | Stricter. The excuse keeps its old condition and gains another. Runs of under 50 ms are still excused. |
| The small stream in `fetch` | As strict as the original. Both forms have the same limits, and no expected failure remains. |

## Tests that rely on the end of `revoke --wait`

The wait now [ends with a stored denial](waiting-for-enforcement.md), and the block may follow.

| Test | Verdict | Now |
|---|---|---|
| `TestRunbooks/A_stolen_machine` | Its replacement was too loose. Any failure of `ping` passed, and the block's 5 s began only after the ping. | The ping must work beforehand. Afterwards a ping by address must exit with 3 and say "revoked". The 5 s begin before it. |
| R6 in `record/judge` | It had the same race: each machine's next status had to show the block. | That status must show the block or a denial, and no packet may pass, as before. The block is due in 5 s, unless a fault touched the replicas or the depot, or the host was starved. Then P2's 60 s apply. |
| `hosts/two-sites-in-one-depot` | No race. But exit 0 no longer means that all six confirmed, since the wait excuses machines that seem off. | It requires "6 of 6". |
| `revoke_wait.txtar` | No race. It believed the command's count. | Both confirming machines must refuse the revoked one at once, while no block can be sealed. |
| `hosts/sites_test.go` | No race. It pings by address, and a denial also says "revoked". | Unchanged |
| `hosts/old-disk-late-network` | No race. It discards the disk that confirmed. | Unchanged |
| `daily/dashboard-after-a-signer-restart` | It needs the block, but looks after 4 s, and its depot is too small to take turns. | Unchanged |
| `observe_test.go`, `api/wait_test.go`, `hosts/expiry_test.go`, `frequent_polls_show_nobody_silent.txtar` | No race. They assert the wait's own answer. | Unchanged |

A status counts denials without naming them, so R6 relies on its packets to show that the denial is the right one.
R6 was tried on a doctored record with one wait and 32 machines. With only a denial for 4 s, the old check found 32 breaches and the new one none. With neither denial nor block, both found 32.
With the block 30 s late, the new check found none, because faults overlapped that wait. It found 32 once those were removed from the record.

# Fifth review: changes that only their author had read

The reader wrote none of these tests, and none of their changes.

## Restored

| Test | What the change had lost | Now |
|---|---|---|
| R6 in `record/judge` | It looked only at each machine's first status after the wait. That was enough while the status had to show the block, since a head never falls. A denial can be lost before its block comes, and no check saw that. | Every later status must show the block or a denial. In a doctored record the denial vanished at each machine's second status: the old check found no breach, and the new one finds 29. The true record still passes. |
| `denial sealed` in `e2e/promises` | A denial that a signer made while it was cut off was left out for good. That is right for the 5 s of `revoke cuts`, but the signer could also forget the denial unnoticed. | It must be sealed in the end, unless that signer could not sync at the time, or its disk went back within 60 s. A new doctored record shows the check. |

## Sound

| Test | Change | Verdict |
|---|---|---|
| `hosts/two-sites-in-one-depot` | Requires "6 of 6" | As strict as before the wait excused machines that are off. Those count in the total, so none can hide. |
| `revoke_wait.txtar` | Both confirming machines must refuse | Stricter. No block can be sealed there, so the refusal is the denial's. |
| `revoke true` in `e2e/promises` | Accepts a receipt on a repeat | Sound. Such an answer must pass both tests: the reason and the receipt must each be the log's, and this signer's. |
| R1_R3 in `record/judge` | Accepts exit 3 for a reused name | Sound. The log must have an earlier holder that someone had asked to revoke, and a later one. It does not test that the later one had already joined. |
| R8 in `record/judge` | Another doctored packet | The check is unchanged, and catches it. |
| `record/load` | The interrupted join has `--depot` too | Sound. The crash, its timing and the repeat are the same. The first form tested a refusal by accident. |
| `paused-servers-lose-revocation` | The holder is cut off first, and a rival block alone fails | Stricter |
| `cmd/meshlab/firm_test.go` | Lower allowances | Stricter. It still excuses late exchanges up to a twenty-fifth, which is a known issue. |
| The simulation's judge of G6 | Looks at the disk anew | Agreed with the second reading: looser than 0.8.0's only for runs of under 50 ms. |
| `flood_test.go` | A conversion dropped | No effect |

R6 still cannot tell which denial a status counts, and its limit of 5 s for the block lapses under any fault of a replica or of the machine's depot. Its check of packets has neither gap.

# Sixth review: from 641ff2f8 to 9c48ccc6

The reader wrote none of these changes. It also compared the names of all tests at both ends.

## Restored

| Test | What the change had lost | Now |
|---|---|---|
| `TestA2NoNumberInATokensRecordHidesATag` | It was deleted when its file gained other tests, and nobody had listed that. | It is back unchanged, and passes. |
| The simulation's judge, on denials of machines to come | It counted a repeated denial each time, though the log counts it once. It could then have excused denials that ended early. | It counts different ones. |

## Sound

| Test | Change | Verdict |
|---|---|---|
| `TestG4AReleaseEndsAThiefsDenialsThatTheCoordinatorWillNotSeal` | The thief's denials are repeated first | As strict, and the fault was the script's. We forced the other order. The replica then held two denials, and sealing stopped, because the test's liar was keeping the signer's removal from it. The old script waited for a third denial before it would relent. Once the liar relented, every denial ended and sealing went on. |
| The filter's plain model | The TCP part follows the new rule | Stricter on callers, and it now reuses ports. It newly passes a reset or an outgoing ICMP error without a flow, only where a call is allowed. It follows the filter closely, so it shared [one of its faults](check-last-rules.md#faults). |
| The three tests that use `kvtest.BeforeEachWrite` | A lock keeps three operations apart from the cut | As strict. They cut before the same writes, with the same seeds and counts. |
| The model in `core/denial` | Counts waiting denials, with 40 more seeds | Stricter. Its two new excuses cover only waiting denials, which it ignored before. |
| The flood of G4, and denials amid a theft | One budget | Stricter |
| `TestG3ADenialOfANewcomerThatFoundNoRoomIsAskedForAtTheNextOffer` | Renamed, and expects the refusal at once | As strict for the new rule |
| The judges of G6 and V2 | Each lost an excuse | Stricter. V2's case is an expected failure of its own. |
| The expiry tests of kept approvals and of lying parents | No longer expected failures | Stricter. The first also submits the approvals to the log. The second has a weaker liar, but its old script still runs under another name. |
| The other tests of expiry | New statements and fields | The same limits and seeds |
| `TestManySilentChildrenOfASilentParentMayBeOrphans` | One silent child counts as off only once a mate has called it | Stricter |
| The tests of a thief's tags, laggards' tags, names and callers | No longer expected failures | Stricter |
| `TestARestartedServerAgreesOnTheTagsThatANameKeeps`, and the roster's models | Follow the new formats | As strict for the new rules |
| Outside case 9.2 | Marked as fixed | Stricter, since a broken promise now fails it. It checks no target for time, CI does not run it, and the mark rests on one run of each scenario. |
| R6, `denial sealed`, and the callee at three times its load | Checks were added | Stricter |
| `asked` in `e2e/promises` | Excuses an expiry | Sound. The update must be an expiry, made while expiry was on. |
| The ten new checks of rules and expiry there | The plain plan need not exercise them | Nothing is lost, but CI runs them only on doctored records. |
| The Python cases | One library | The exit codes are the same, and no time limit has grown. |
| The signer's tests, the manual's tests and the simulator | Follow moved code and pages | No assertion is weaker |
| `TestSignersAskMachinesBehindNATThroughARelay`, `TestG1NoSubmissionFromBeforeARecoveryAdmitsAMachineAfterIt` | More time for the set-up | The assertions are the same. |
| The CI's script, and the hosts' image | Packages run in groups, and no manual is indexed | The same tests run, with the same limits. |

The reader changed the filter's model to remember every SYN from a port, as the repaired filter does.

## In doubt

`adopt_tokens.txtar` gained a `settle` before its last `list`, because that lists at one signer what another has just sealed. But `list` first confirms its head with a quorum, so it should need no `settle`.
The script is therefore looser, and the failure behind the change is unexplained. Without that line it passed 40 runs of 40. We did not see the failed run's log, and left the line in. Its author had never seen the script fail, and took the line out again.

## Some fault tests that changed between 641ff2f8 and 09c56c43

These were read, and not run. The other changes in that range were not read, among them the models of the filter and of denials, and the tests of expiry.

| Test | Change | Verdict |
|---|---|---|
| `TestG4AReleaseEndsAThiefsDenials…` | The thief's denials are repeated first, and then all | Sound. It fixes the order that sets up the fault, and every assertion stays. |
| `TestG4AFlood…`, `TestDenialsWithAStolenSigner…`, the simulation's judges of G6 and of kept machines | One budget; two excuses are gone | Stricter |
| `TestG3ADenialOfANewcomerThatFoundNoRoom…` | The denial is refused, where it was crowded out | As strict for the new rule |
| `TestAtThreeTimesItsLoad…`, `TestAHiddenDepotStaysCallable` | One more assertion; one more case | Stricter, with the same limits |
| The power cuts at each write, of a store and of a replica | They use a shared wrapper | The cuts, seeds and assertions are the same. |

## From 9c48ccc6 to 2e3d1f91, with d67dd40f and 76c1dd5a

These were read, and not run. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `TestScenarios` | **Looser.** Nine scenarios may break P6, and three of them P2, by any amount. `-known-misses` restores the old check. |
| The checker of permits' scopes | Slightly looser, and sound. An answer may name the permit's own depot by its hash. Another depot's hash still fails. |
| `adopt_tokens.txtar`, the excuses from confirming, seed 3070412128 | Stricter. The `settle` is gone, a silent depot is not excused, and the seed must pass. |
| The mutant "live peers not rechecked" | It needs the same message, but from any of ten failing seeds. |
| `direct`, `fillUplink` | Moved, with the same seeds and limits |
| The judge of repeated denials | Stricter. A repeat no longer excuses an early end. |
| The filter's model | As strict for the new rule. It does not check the filter's bound of 64 openings for a port, or their expiry. |
