# Status of 0.10.0

[Known issues](../docs/known-issues.md) describes each open fault, and [`cases`](../e2e/outside/cases) gives the state of each script. [The status of 0.9.1](status-of-0.9.1.md) has what was open before, and what was never traced.

## What works

| Piece | State | Entry |
|---|---|---|
| Version 4 of the rules | Tickets, holds, mandates, `dismiss`, tickets that return, and signed reasons. A vote depends only on sealed state and the signer's own start. | [Rules](rules-version-4.md), [blocklist](blocklist.md) |
| `suspend`, `resume`, `reinstate` | In the commands, the API, the demo and the lab. A suspension resets TCP in 14 to 24 ms. A machine is back within 0.5 s of `resume`, and 2.5 s of `reinstate`. | [Commands](suspend-and-reinstate-commands.md) |
| Signers | They store signatures and no commands. | [Signatures](signers-store-signatures.md), [parts](signer-in-parts.md) |
| Forks | They heal by vote. After 10,000 changes a proposal's proof is 5.4 kB and a machine's 27 kB, where it was 31 MB. | [Healing](healing-by-vote.md) |
| Upgrade | A network of the real 0.9.1 upgrades node by node under traffic. The stores of all six formats open. | [Upgrade](upgrade-to-version-4.md) |
| Doors | Any of a depot's eight doors is enough for a revocation or a call. | [Doors](doors.md) |
| Waits and sites | A wait states only what it observed. Machines tell the servers their sites and clone alarms. | [Sites](sites-and-waits.md) |
| Hosts and replicas | Visited networks, learners, and the false clone alarm | [Visited networks](visited-networks.md), [learners](learners.md), [clone alarm](false-clone-alarm.md) |
| The lab | Own processes for relays and the data centre, `--memory`, `--patience`, and one judge of 57 checks | [One judge](one-judge.md) |

The 17 newly reported wrong answers fail on 0.9.1 and pass now. The dashboard's 12 faults are fixed.

## Figures

Three runs of each release, in turn, on 32 quiet cores. The new one is f5f44d45. Times are from a trust change to its enforcement, in ms. [The cost of 0.10.0](cost-of-0.10.md) has every run.

| Scenario | | 0.9.1 | 0.10.0 |
|---|---|---|---|
| `firm-day-fifth` | 99th percentile | 101, 104, 93 | **113, 138, 118** |
| | Slowest | 129, 119, 104 | **138, 174, 178** |
| `firm-peak-fifth` | 99th percentile | 443, 426, 342 | **1,209, 472, 593** |
| | Slowest | 14,131, 14,983, 13,697 | 2,894, 3,434, 11,829 |
| | Late calls, of 49,250 | 137, 211, 87 | **810, 284, 768** |

So the quiet day is slower, and the peak has more late calls, although its slowest enforcement is quicker. P1 to P5 held in every run, and P6 is still broken at the peak.
The first new run of the peak waited 326 s for the hardware. The new lab also keeps four cores for the servers, so the machines have fewer. That explains most of the added processor time, but the added delay is the product's. The peak was not taken apart.

On eight busy cores, the doors took the slowest enforcement in `power-cut` from 10,125 to 334 ms, and of `frozen-roots` from 20,677 to 857 ms. Late calls went from 12 and 754 to none.
Two earlier runs of `power-cut` collapsed, and the cause is not proved. The doors cost 17% more processor time at rest, and 10.6% more bytes.

The `-quarter` scenarios have not been run on this release.

## Open, worst first

- **Overload:** the peak above. The second contact protocol (DL2), and DL3 and DL4, are not built.
- **A good machine is revoked** after a fork and a recovery, if the lost branch reused its slot (the rest of W20). `reinstate` now brings it back.
- **A stolen signer** can make servers keep keys without a bound (W30). No fix was tried.
- **Traffic in clear** on a visited network whose gateway has a member's address: the first web request, and everything for a member that is newer than the host's head.
- **Untrue answers:** `token list` after the switch of a network of 0.8.0 (W23). Some columns of a token sheet limit nothing, and are named but not refused. `approve` of a resumption exits with 0 if its machine has been revoked since, although it says so. `fleet` prints the height from the end of its poll, and confirms the head from its start. By reading only, a suspect anchor and a recovery can raise a false alarm.
- **Mixed releases:** the doors' bound does not hold for calls to or through nodes of 0.9.1. If the servers go back to before `--end-old-agents`, an agent of 0.9.1 refuses a heal that carries suspensions, and so misses its revocations. A dismissed order that an old agent still holds was not tried.
- **Old mechanisms that remain:** stand-ins, inside the servers' directory. The old rules are in `core/trust/old_*.go`, and not in `migrate`.
- **Sizes:** an order for 1,000 machines is about 6 kB, but its block still carries their credentials.
- **Not built:** contacts, access rules, names, and everything after them. The blocks have no place yet for tags or ends.
- **Size of the product:** 114,600 lines, from 107,600. The manual is still about 74,500 words.

## Checks

- The first full run of CI, on 4ed4bbcb, had four failures, each traced. A mutant survived because a judge had been loosened, which was undone. A head came late behind a full uplink on 2 seeds of 120, where 0.9.1 had none: a leaf's turn is now shorter, and 48 seeds passed. Two were the set-ups in the table below.
- The second full run, on 27c48035, failed resign-1: a signer whose link had just opened refused to approve a reinstatement while it compared clone alarms. The commands now wait that out, within their timeout. The other 784 outside cases passed, and the whole list has not run since that fix.
- `go test ./...` on a2f483a4 had two failures. The script `suspend` failed through a late change to `approve`, which was undone. In `TestG1NoSubmissionFromBeforeARecovery…` the `join` ran out of time before the agent got the right refusal, 57 s after its start. Why the set-up took so long is **not traced**, and the test is unchanged. No full run of CI has passed on this release.
- Testers who had not written what they tried found 16 faults. Twelve are fixed, one is narrowed, and three are stated as limits.
- Of 15 random schedules of the lab, 11 had late calls or transfers on one core each at a load of 350, and passed when run again on three. Starvation is the likely cause.
- The judge's 13 records under faults showed one breach by the product: a false branch alarm after a jump and a recovery. It is fixed.
- relink-4 is an expected failure that passed on a busy host. It depends on timing.
- The new tests of `e2e/upgrade` were repeated only one to three times. stress-7 was not tried at full size, nor `servers/replica-changes-under-kills` on version 4.
- The README's two commands were not repeated on two cores without root.
- Most rows of "Without a test" in the known issues, and what 0.9.1 left untraced, were not looked at again.

## Fault tests that changed

[A second reading](changed-tests-0.10.md) has the tests that version 4 changed or deleted, and those that it found weaker. The following changed after that reading, and another reader judged all but the row of `e2e/outside`. The verdicts are model-labelled.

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
