# Checking tokens, permits and discards (G1, G2)

The code was read by someone who had not written it, and then tried on real processes: three replicas, four signers and userspace agents in a network namespace.
One network was new, and two were upgraded from 0.8.0 server by server. Each figure is from one run, on a shared host at a load of 50 to 100.

## What held

| Tried | Result |
|---|---|
| Revoking a depot's last machine | Its token still works, and `revoke` lists it. |
| `depot close` on one signer, while the issuer is paused with a join waiting | The join is refused after the issuer wakes. A later token for the depot works. |
| A label withdrawn on another signer, typed in decomposed Unicode | The token ends. |
| All four signers killed and put back on old disks, in the upgraded network those of 0.8.0 | The closures, the permit's daily count and a discard all stand. A file with the discarded approval does not count. |
| Tokens withdrawn under 0.8.0 by ID or label, with the issuer restored from before that | They stay ended after the switch. |
| A permit from 0.8.0, withdrawn on another signer, with its issuer then restored with `--with-permits` | It keeps its daily count across the switch, and stays withdrawn. |
| A stolen signer's records, with control characters, invalid UTF-8, zero keys and the largest numbers | `token list`, `permit list`, `log`, `audit`, `revoke` and its removal all work, and print no control character. |

A [later check](#with-a-lying-coordinator) added a lying coordinator, a recovery and wrong clocks.

## What did not

| Fault | Cause | Test |
|---|---|---|
| A token that was used up under 0.8.0 made `join` retry for ever, with a hint about replicas. | The migration logs only live tokens, but the issuer answered "not logged yet" for every row of its old list. | `TestATokenThatWasUsedUpBeforeTheSwitchIsRefusedAsSuch` |
| A token whose row 0.8.0 had lost stopped working at the switch. | Only rows were migrated. | `TestG1ATokenWhoseRowWasLostOutlastsTheSwitch` |
| `token withdraw LABEL` exited with 0 and left a token with that label working, if 0.8.0 had lost its row and made another from its grant. 0.8.0 ended it. | It was migrated as a token with no label. | `TestG2WithdrawingALabelEndsTheTokensWhoseLabelsWereLost` |
| A stolen signer added 300,000 tokens in 15 s, which took a replica from 45 to 339 MB. | The door charged a batch of 1,000 tokens as one admission. | `TestASignersRecordsGrowNoFasterThanItsAdmissions` |

**One rule mends the first two.** The issuer logs any token from before the switch when a machine shows it, and the log then judges it like the rest.
That must not apply to later grants, or a token from a superseded branch would come back without its label or its withdrawal. A grant already named the latest recovery's epoch,
so it now names the switch's too. Agents of 0.8.0 try every epoch, and need no change.

**A lost label matches every label.** Ending a token too many costs a new token, and sparing one breaks G2. 0.8.0 chose the same, for one signer's tokens.
The cost of keeping such tokens alive is that no list shows them until they are used. `token withdraw '(lost)'` ends them.

**Tokens count against the rate of admissions.** The same flood then took the replica from 44 to 139 MB; that program does not send a refused batch again, so the true bound is 50,000 and then 2,000 a second.
An honest run of 110,000 tokens took 32 s. A cap on the total was rejected: no rule reads a clock, so expired tokens would count for ever and an honest signer would reach it.
Withdrawals by key are still charged by the update, as in 0.8.0, so a thief can add 100,000 keys a second that way.

## The changed tests of G8 and G9

The scripts for `--keep`, CSV columns and repeated revocations are at least as strict for the new rules. So are the tests of discards and of `audit` by time.
The tests of cut-offs had lost four faults: a successor that restarts repeatedly, clocks that step back at several moments before the theft, a crash on a quiet log,
and a removal by time that is sealed and then checked at the gate. `stamps_faults_test.go` has them again, with the old timings, and they pass.

## With a lying coordinator

A test program took the only replica's key and address, and ran the real replica behind it (`e2e/falsefront_test.go`). It held messages back, sent them in reverse, repeated them and
invented receipts. `e2e/lies_tokens_test.go` keeps every run but that with wrong clocks.

| Tried | Result |
|---|---|
| Every submission is dropped and acknowledged, with the true proof of an earlier block | `token create`, `token withdraw`, `depot close`, `proposal discard` and `revoke` all exit with 5. |
| An issuer is put back on a disk from before a withdrawal, and is shown no later head | `token list` and a closure exit with 5. A join waits, and is refused once the signer has caught up. |
| A signed admission, a permit's fetch and a closure wait while another signer ends the token and the permit. All submissions then arrive in reverse, and again. | The join and the fetch are refused. The late closure spares a token that was issued after it was signed. |
| A discard is hidden from the signer that gives the last approval, and the change is repeated | The log refuses the change. |
| An admission is held back across a recovery | Its number is used, and the machine is told that its token was withdrawn. |
| The issuer's and the replica's clocks step a year forwards or back | An expired token stays ended, and a closure works. The fast issuer calls a live token expired, and admits on it again once its clock is right. |

**One fault: a discard did not stand.** A signer approved a change, went back to a disk from before that, and was kept from the mail that would have reminded it. `proposal discard`
saw no approval of its own, logged nothing and exited with 0. Another signer then completed the change with the forgotten approval (`TestG2ADiscardEndsAnApprovalThatAnOldDiskHasForgotten`).

The command had guessed from the disk what only the log may say. It now always logs the discard, which it can, because a signer can compute its one approval that may count.
The cost is that dropping a proposal which was never approved needs a quorum too. Discarding the approval when its mail returns was rejected, since the coordinator carries that mail.

Not tried: superseded branches, upgraded networks under a liar, and a liar that writes invalid blocks of its own.
