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
