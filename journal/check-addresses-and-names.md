# A second look at G7

Fresh addresses, reused slots, and names and identities through recoveries were checked by someone who had not written them. The code was read for
whatever is keyed by slot alone, and the networks were real processes on loopback or in namespaces. No wrong clock was tried. The last section adds a stolen signer and a lying coordinator.

## What held

| Tried | Result | Test |
|---|---|---|
| Two machines hold an unsealed denial. One is then frozen and one is off, while the slot has three more holders, the last under the first one's name. Every server then dies. | They learn of the newcomer from it alone, reach it by name and address, and refuse the earlier holders. Repeating the revocations leaves it in. | `slots_pass_on_nothing.txtar` |
| All but the first and last address are reserved | 100.127.255.254 works. A join is then refused and keeps its token. After a revocation the range wraps. | `last_addresses.txtar` |
| A network of 0.8.0 upgrades, ends support for old agents and refills its freed slots. Every server then goes back to a disk from before the bindings. | Addresses go on in order through the recovery. Names and identities resolve, and a lost name is refused. A machine with a disk that 0.8.0 wrote, from before its rotation, returns unaided. | `TestG7AddressesAndNamesLastThrough...` |
| A second gap has a stand-in's machine return and rotate | Its printed identities still resolve. | `identities_last_two_recoveries.txtar` |

## What did not

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Superseding a branch lost its revocation of a machine that had only a stand-in. | A vacancy on the rival was the only sign, and the next admission there fills it. | Addresses go out in order, so they tell who came first. | `TestAStandInHasEndedOnTheRival...` |
| The same step revoked a newcomer whose slot was vacant on the rival. | The same sign. | A machine whose address went out after the parting is left alone. | `TestANewcomerDoesNotEndWith...` |
| `show`, `revoke` and `audit` denied a printed identity, name and address after a second recovery. | A stand-in whose machine went in the second gap left no row. | It is kept as a former machine. Without a binding it also follows a rotation in that gap. | `identities_last_two_recoveries.txtar`, `TestG7AStandInsIdentity...` |
| After an upgrade, a container's old connection sent its bytes to the address's next holder. | 0.8.0 recorded the cut address and forgot the connection. The new reader skipped that record. | Such a cut counts until the host restarts. | `upgrade-spares-container-connection late` |
| A newcomer's rotation could be pushed back for up to 10 s. | The replicas' limit was by slot. | It is by admission. | `TestANewcomerDoesNotInherit...` |

The first two and the last were shown on the packages, and not on real processes.

Revoking every stand-in that the rival lacks would have been simpler than the first fix. It was not taken, because it revokes each newcomer that took a freed slot between two recoveries.

## Changed tests

- The upgrade cases for connections were deleted because they ran 0.7.0, and nothing ran them against 0.8.0. That hid the fourth fault. One is back, in two orders.
- The test of an ended connection's ports had gone from 64 seeds, with answers and restarts, to one case. `TestAnEndedConnectionDoesNotPassUnder...` has those again.
  One of its four old cases cannot pass: a newer connection that was answered erases the mark. `docs/known-issues.md` says so.
- The byte limits in `feed` rose by the bindings' bytes and no more. The scripts that wrap a small range in place of `--rest` keep their assertions and time limits.
- The firewall cases that now set `--must-let-in` keep theirs too. The other changed tests of hosts and of the upgrade were judged by their authors' lists, and not line by line.

## Left

- A signer tells by slot which revocations a held change makes itself. If such a slot is refilled and its new machine has an approved denial, the signer does not say that the change waits. Replicas and voters check by target.

## A second check, with a stolen signer and a lying coordinator

Mocks held one signer's keys and the replica's, among real processes on loopback (`e2e/claims_test.go`).

| Tried | Result |
|---|---|
| The thief admits a taken name, in other case or with a space, one name twice in a batch, and the logged applications of a live and a revoked machine. | Only the first of the two newcomers got in, at the next address. |
| The thief names machines after another's address and the start of its identity. No test was kept. | `show` and `revoke` refuse those as ambiguous, and print both identities. The whole identity resolves, and `ping` of the address reaches its owner. |
| The coordinator proposes the thief's admission with a taken name, slot or address, a revoked machine's address, or one out of turn. | The signer that was asked refused each block, and voted for the right one. |
| The coordinator answers a name with another machine, a credential that the thief has renamed, or another address. | The caller reached the right machine through its peers. |

**One fault.** A machine that reclaimed its slot twice from the same old disk got generation 65,536 both times, on real processes. A rotation from in between is public in the log,
and could then be sealed again, which brings back a replaced key (`TestASecondReclaimFromTheSameDisk...`). The disk cannot count its own restores, but each recovery begins an epoch.
So the generation is now 65,536 times the epoch, and the same run gives 65,536 and then 131,072. The log's rules are unchanged.
