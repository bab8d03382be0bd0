# The last wrong answers on the authority's side

Version 4 left a few answers that were wrong, or that nobody had tried. Each needed a fix, a refusal, or two runs that no node can tell apart.

## Fixed or refused

**A dismissal, beside agents of 0.9.1.** We tried it on real processes. One old agent and one signer had an approved revocation that missed its epoch, and approvers dismissed it.
The old agent kept the revocation, and spread it again. Five seconds later 11 of 13 signers and machines held it, although the dismissal had succeeded.
Such an agent ends an approved revocation only when its machine has gone or all its approvers are removed, so no change on our side can reach it.
The log now refuses a dismissal until `--end-old-agents`. Repeating the revocation and then reinstating the machine has the same effect, and the test does that.

**A heal that suspends, beside agents of 0.9.1.** An old agent cannot read a page with a suspension, so it missed that heal and all later heads.

| Option | Verdict |
|---|---|
| Hold the suspensions back until approvers repeat `--end-old-agents` | No. The machine would be trusted meanwhile, perhaps for a night. |
| Let the heal end the support | No. Fewer signers than a quorum can make a rival credible. |
| Revoke the machine | Chosen. It is the stricter state, and `reinstate` undoes it. |

We had feared the same of lost tags. A log that supports old agents has no tags, so there are none to take. The rules refuse both kinds of heal all the same.

**A kept head from before a recovery.** A resumption makes a machine's anchor look like another branch. If the anchor's block is lost, no server can prove it, and every server would raise the branch alarm until the heal.
With stored evidence of an earlier fork it would have raised the fork alarm too. The heal still runs, since it ends nothing for a true ancestor. The alarms now need a block, a run or an epoch that differs.
We first guessed that any recovery showed the fault. A server that has lost no block still has the hashes, and proves the anchor.

**A free name that had tags, after a recovery (A5).** Voters must agree, so their directories begin again from the roster, which has no such names.

| Option | Verdict |
|---|---|
| The recovery carries the names, as the shelved work did | Not built. Approvers with different disks would write different proposals, and a server that crosses on one of those may meet another in the log. |
| Any signer logs the names again | No. A thief could then reserve any name. |
| The leader refuses by its own log, and voters take its word for that one refusal | Chosen, in about 25 lines. A leader can leave out any update anyway, and a vote still depends on sealed state alone. |

A lying leader can now refuse a name with a false reason, in a network that has had both tags and a recovery.

**The rate of keys before the switch.** The count in the state replaced the replicas' rate, but version 3 has no count. A thief could then add 2,000 keys a second where 0.9.1 allowed 10. The rate is back until the switch.

## Two runs that look the same

| Limit | One run | The other | What the node has in both |
|---|---|---|---|
| A freed name | `web1` had tags and was revoked in lost blocks, and its slot was used again. | The slot's earlier machine had another name. | The same roster. With a lying leader the gap is wider than that: a voter may know better, and must not go by it. |
| A thief's move | The thief moved a machine from York to Leeds. | It moved the machine from Hull. | A binding with the hash of Leeds |
| A mistyped label | A lost token's label was `tils`. | It was `tills`, and the operator mistyped. | A token without a label. Ending it is the safe answer. |
| An old agent's pin | The proof has dropped the pinned change, which kept the signers. | The proof is of a branch that never had it. | A proof without that checkpoint, which it refuses |

The thief's move is a limit of the rules, and not of the signers, whose logs have the old depot unless blocks are lost. We read through putting an amendment into the removal's proposal.
The leader seals a removal first, by design, which would void that amendment. A thief that took the old name would also make the proposal fail. So the plan names each machine with its earlier name and depot, and people change it back.

## What 0.9.1 left open

These verdicts come from reading today's code and the list of outside cases. They are model-labelled.

| Items | Today |
|---|---|
| tally-4, tally-1, repeal-1, repeal-3, K5, K11 to K13, storm-4, storm-9, refork-4, vouch-1, census-2, census-3, census-9, judged-1, dayone-5, newuser-11, opening-2 | Their scripts are listed as fixed. |
| K4 | Fixed: `TestAForkWithinOneRunIsTakenUp` |
| K14 | Fixed: `TestTheKeysThatAThiefMakesServersKeepHaveABound` |
| paused-3, together-6 | Kept commands are gone. A withdrawal that exits with 5 alarms until it is repeated: `TestAnUnfinishedWithdrawalEndsNoLaterTokenAndAlarmsUntilItIsRepeated` |
| recheck-2, recheck-3, opening-1 | They needed running programs of 0.8.0 or 0.9.0, which are no longer supported. |
| A removed replica's `gap` alarm | Fixed: `servers/removed-replica-says-nothing-can-be-sealed` |
| K3, upkeep-3 | Limits, each with a row and a test |
| K28, K48, K50, refork-3 | Waits and refusals, each with a row and a test |
| opening-3 | **Still open.** An unknown machine is shown with its stand-in's identity, of which 16 digits are real if the roster is bound. Its script went with the support for 0.8.0. |

## Old mechanisms that stay

**The old rules are still in `core/trust`,** where UP1 wants them in `migrate`. They are in the files named `old_*.go`, but for their encodings and a few conditions.
A package of their own would need `Target`, `Change` and the run from `trust`, while `Update`, `Hold`, `Order` and `Removal` hold an `OldDenial`. Breaking that cycle takes an interface and a decoder that registers itself,
and a program that forgot the import would refuse old blocks. We judged that harder to audit than the files.

**Stand-ins stay in the servers' directory.** About 45 files use them. Released blocks name machines by stand-ins, so the encoding and its rules must stay for replay, and a second type would make the code longer.

## Size

We counted the lines that are neither blank nor comments, outside tests, in `core/{trust,denial,blocklist,supersede,proposal,lineage,roster,chain}`, `migrate`, `protocol/ledger`, `role/signer` and `role/replica`.

| | Lines |
|---|--:|
| 0.9.1 | 23,049 |
| Today | 26,500 |
| Files that only serve tags, access rules, names and the count of keys | 1,180 |
| Files that only serve suspension, reinstatement and returning tickets | 510 |
| Files that only serve descent by hashes, short proofs, learners and bulletins | 330 |
| Today, without those files | 24,470 |

So the code is **6% longer** apart from the new features, where it was to be shorter. The features' lines in shared files are not taken off. The files that replay old blocks and serve old agents have 1,120 lines, beside the rules that replaced them.
The blocklist fell from 1,233 lines to 955, and the signer from 8,910 to 8,871 with its new features. `core/trust` grew from 4,570 to 6,744.
A search for unreachable functions found about 60 lines, which are deleted. A search for repeated lines found only encoders of the same shape.
