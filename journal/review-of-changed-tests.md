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
