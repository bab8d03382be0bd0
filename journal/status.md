# Status of 0.9.1

This release only fixes bugs. [Known issues](../docs/known-issues.md) describes those that are open, [`cases`](../e2e/outside/cases) gives the state of each script, and [the index](bugs/index.md#091) has a page for each fix.

| Shown on real processes | Count | Fixed | Open |
|---|---|---|---|
| Reported against 0.9.0: losses, revoked machines that talk, wrong targets, lock-outs and time limits | 62 | 62 | 0 |
| Reported against 0.9.0: untrue answers and wrong reasons | 33 | 12 | 21 |
| Found in 0.9.0 since (ledger, firstday, roaming) | 31 | 18 | 13 |
| Found by testing the fixes (recheck, retrial, refork) | 15 | 6 | 9 |

"Fixed" means that the script passes. Several pages name a narrower case that remains. servers-3 is met by a true refusal that a repeat completes, and not by the signer alone.

## Open, worst first

- **Lost revocations:** firstday-2. No fix was tried; it needs a request for a branch's earlier checkpoints.
- **Incomplete fixes:** recheck-6 is what remains of servers-6. joins-2 remains after `sign --again`, if no peer has replayed those blocks.
- **Caused by fixes:** recheck-2 and recheck-3 (servers-1, in mid-upgrade), recheck-4 (core-1), refork-2 and refork-3 (servers-4), and retrial-3 (connectors-7). Each old bug was worse, so the fixes stay.
- **Overload:** `peak-fifth` kept P2 in three runs of three, where 0.9.0 broke it in all. The peaks still break P6, and a starved host P2. See [the trace](overload.md).
- **Sealing stops after a fork:** refork-4 and refork-5. For the second, `GainOnShown` should drop a shown head once the log has parted from it.
- **Untrue answers, not begun:** upkeep-1, tools-1, suspects-8, api-2, desk-4, desk-5, tools-2, desk-15, tools-8, api-4, tools-9, servers-7, api-7, desk-9, ledger-8, firstday-9 to firstday-12, roaming-8, roaming-9, and the dashboard's ten.
- **Wrong reasons, not begun:** api-3, desk-3, api-5, api-6, whole-3, tools-7 and whole-8.
- **Others, not begun:** ledger-9, firstday-8, firstday-13, roaming-7 and roaming-12.

## Items from the project's records

| State | Items |
|---|---|
| Fixed | K15, K23, K24, K45, X1, X8, review-1, review-7, SIGHUP, and a released signer's lone revocation. K44 already passed, and its test is now strict. |
| Narrowed | K2, K12, K14, K31, K41, review-2, review-4, review-6, review-8, and a paused machine's queued packets |
| Cause removed, but not proved | X2: both likely causes give the symptom when forced, and 16 of 16 runs on busy cores pass. X7: [the lab's two tests](bugs/bug-X7-tests-starve-each-other.md) were starved; the four of the upgrade were not reproduced. X9: `large-depots` was not run. |
| [Argued](signers-cannot-tell.md), and not tried on real processes | K10, K11, K13 |
| Left on purpose | K19 to K22, K26, K27, K38, K39, X5 |
| Open | K1, K3 to K9, K16 to K18, K25, K28 to K30, K32 to K37, K40, K42, K43, K46 to K77, X3, X4, review-3, review-5, review-9, review-12. Most lack an expected failure, and many a line in the known issues. |

A 300-machine form of `large-depots` broke P6 5 and 11 times on three busy cores, against twice in one run of 0.9.0. That was not traced, so a regression is not ruled out.

## The work that did not land

The commits 641ff2f8 and 104b2bd1 are gone. Their last tree is kept as a2454cdd, and the next commit undoes it. It holds access rules, DNS names, expiry, speed work and a rewritten manual.
About a dozen of its fixes were brought over. These were not (X6):

- One room for waiting denials (K13), which needs blocks that 0.9.0 refuses, and its narrowing of K9.
- Its fixes for thin lines, for frozen roots (K42), for a busy callee's queue, and for a callee that dials again at each ring.
- A permit's limit across a crash while it issues a token, and a replica's queue of poll answers. Neither was checked against this code.
- Its corrections of the manual.

It also left open a clone alarm without a clone in the soak (seed 90117), and a stolen signer's rotated machine that a page alone lets in while agents of 0.8.0 are supported. Neither was tried here.

## Checks

- `whole/load --seed 270109`, with its default faults, found no breach in 1,380 commands on the last change to the product. It exits with 2, because its check of machines called `off` had no case. Six checks need faults that it was not given.
- The fixes were tried on real processes by someone who did not write them, except: the last fixes for forks (firstday-5, firstday-7, ledger-5, ledger-7), revoking relays, `audit --at`, permits' limits, SOCKS5, overload, desk-16, and the fixes of recheck, retrial and refork.
- roaming-4, ledger-6 and the crossed handshakes have no test in Go that forces them. The Go tests of contracts-6, -7 and -9, whole-5, field-3, desk-7, desk-8, refork-1, and roaming-2, -3, -5, -10 and -11 were not run without their fixes, nor were most of those for the commands; their scripts were. desk-13's script lacks a name that 0.9.0 admitted, and `audit --machine` still misses such a name.
- **`smoke` failed once in CI, straight after `go test`, and the cause is not proved.** Its machines stalled for about 11 s, and 719 of 2,378 exchanges were late. Receipts took seven times as long as usual, which suggests a slow disk or host. Three more runs at once, beside one of 0.9.0, kept every promise, with like figures. CI now runs it first, after a `sync`. If a slow disk can do this, it breaks G6, so try `smoke` on one.
- **No whole run of `.ci/run` has passed on this release.** Lint, the mutants, the demo and `go test` passed in one run, and `smoke` in the next. There 7 of 554 outside cases failed, 32 at a time, while the hardware withheld up to half of the host's processor time: 8.4, 8.9, 8.18 `many`, `power-cut-ends-tokens`, joins-2, contracts-3 and gate-3. All had passed earlier, and passed again with few others beside them. 8.18 `many` ran out of time on 0.9.0 too. The runner now starts one case for each four cores; no case's limits changed, and the whole list has not been run that way.
- The fixes' cost was timed only on `peak-fifth`.
- Not run: the soak, 200 random schedules, fuzzing of the five new messages, the `-quarter` scenarios, `firm-day-fifth`, and the README's commands on two cores.

## Fault tests that changed

Each was read by someone who did not change it.

| Test | Verdict |
|---|---|
| `servers/lagging-signer-drops-withdrawal` | **Weaker:** it repeats a refused command. It adds that a later token survives. |
| The lab's removal of a stolen signer | **Easier:** it first waits up to 60 s for that signer's joins, where it waited 5 s. Machines that join later are rightly shut out. No check changed. |
| `TestBadRequestsAreRefusedAndChangeNothing` | **Narrower:** its flood comes from an address that has shown no permit. The old form required field-3. |
| `TestAMachineThatWatchesADownload…`, which is new | **Narrowed** to pages, with the code. No test holds that blocks and denials are shared whole. |
| `TestC23PowerCutAtEveryWriteOfAReplica` | Changed after it failed. It holds a replica to what it called stored or saved, and no longer to a block in memory. |
| `TestG4AFloodIsBoundedNewsAndEndsForGood` | As strict. Changed after it failed: its flood is topped up. It failed 9 of 60 seeds on 0.9.0, and now none. |
| `TestG4AReleaseEndsAThiefsDenials…`, "dated now" | As strict on safety. Changed after it failed: it awaits the signers' refusal, where it required a stalled log. |
| `identities_last_two_recoveries` | As strict. Changed after it failed: it expects tools-3's refusal, and then gives the identity. |
| `TestRepeatingARemovalLaterDoesNotMoveItsCutOff` | As strict on safety. A second heir must refuse and name the height. |
| `TestRelaysCarryTrafficBetweenNATs…` | As strict. Its set-up closes the direct path. |
| The mutant "ledger not synced" | As strict. Its search stops at the finding, after it ran out of time on a busy host. |
| `recover` | Changed after it failed once. It stops the machines that still hold lost blocks before an empty signer starts; that signer had got the whole log, apparently from one of them. |
| `TestANodeThatIsPausedBetweenTwoCalls…` | Changed after it failed once. Its proxy now waits until the node has stopped, and has passed the hang-up on before the node wakes. Both races were found by reading. |
| The power cuts of `edge/kv` | As strict |
| The tests of K23, K24, K44 and K45, of `--wait`'s excuses, and the scripts of servers-1 and servers-4 | Stricter |

## Noticed and left

- `replica/released.go` is a timer and a match on an error's text. It keeps the log going beside signers of 0.9.0, and should go with their support.
- upkeep-4 logs a permit's spending as an expired token. After upkeep-3, a mistyped label ends the tokens labelled `(lost)`.
- The wait for a turn counts towards `go test`'s time limit, so the README's `-timeout 30m` is needed.
