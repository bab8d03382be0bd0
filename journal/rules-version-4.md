# Version 4 of the rules

## The problem

0.9.1 had 46 known issues that lost something or answered wrongly, and its last fixes caused about as many bugs as they closed. A review traced most to three choices.
A revocation could not be undone, so every race needed a perfect answer. Signers approved things unasked, at nine places. And votes depended on unsealed denials, so the leader needed timers to get past voters who disagreed.
Version 4 reverses all three. [The blocklist's entry](blocklist.md) has the model, and [healing by a vote](healing-by-vote.md) has forks. This entry has the formats, and where they depart from the review.

Nothing here was chosen by speed. The sizes are of encoded values.

## Choices

| Question | Taken | Also considered, and why not |
|---|---|---|
| Does a hold of a machine that has gone spend its ticket? | Always | The first draft spared it, as the review did. The model broke: either the ticket is never spent and so never returns, or the signer uses it again and a lagging node refuses the new hold. The price is that a receipt proves nothing, so commands go by the head. |
| Who decides that a ticket is due back? | Each voter signs the return by its monotonic clock, and the update carries a quorum of those votes. | Voters could check a date in the block. Then a block's validity depends on clocks, and the leader needs a way round refusals, which is what this version deletes. A restart begins the interval again, so returns err late. |
| What does a lower budget do? | It ends no ticket. An honest signer goes by the lower figure, and a thief keeps what it had. | Burning the surplus would end holds that are under way, with no alarm. |
| May a retired key's holds be sealed? | No. Those that nodes have stay in force, with an alarm. The retirement's plan revokes the ones that its proposer knows. | The review let them be sealed until the tickets are burnt. A retired key that is stolen later could then revoke a budget, and every retirement would need a second approval to prevent that. |
| What is the nonce? | The lowest number with which nobody has cancelled these actions | With a random one, the same command on two signers makes two proposals, and 0.9.1 documents that it makes one. |
| What does `proposal discard` end? | Only that signer's approval | The review let one approver end the proposal. A thief could then veto its own removal for ever. |
| How does each part of a large proposal verify alone? | An approval signs the root of a Merkle tree of actions, and each action carries its path. | A signature for each part makes an approver's device sign hundreds of times. A list of all the parts' hashes outgrows a datagram at about 15 parts. |
| How is a machine named in an order? | Slot and two bytes of occupant: about 3 bytes | Slots alone take 1 byte. A node that jumps could then not tell that a reused slot's machine has gone, and would raise a false alarm. |
| Where does a suspension live? | 5 bytes beside the binding, only in pages that have one | In the servers' directory alone, a recovery would lose it, and a machine that jumps would not see it. |
| How does a node know that an approved suspension was sealed, once the machine has been resumed too? | The entry counts approved suspensions, and the order names the count. | A height of the last resumption fails: one signer could suspend and resume the machine, and so end an order that is under way. |
| Is a resumption a new vouch? | No. A stolen signer's removal suspends again what that key resumed after the cut-off. | The review made it one, so that the cut-off covers it. But an honest signer that suspends and resumes a thief's machine would then adopt it, and the thief's removal would miss it. |
| What is a reinstatement before the machine has a new key? | A roster entry whose credential passes no gate. The machine makes an ordinary rotation. | A pending list needs a new update for the machine, a rule for `revoke` to cancel one, a place in heals, and a way through a recovery. The entry has all of those already. |
| What stops a reinstatement from being replayed? | Servers remember each identity's latest reinstatement, and the action names the admission that it undoes. | Remembering used proposals misses a second proposal for the same revocation. Opening an epoch would void every open proposal. |
| How does the switch look to 0.9.1? | As a plain change that leaves the extension alone. The next block gives out the tickets. | A new form needs old agents to fall back on checkpoints at a block that they cannot decode. |
| Which ticket does a denial in the old form spend? | The one that is written in its date, which no agent of 0.9.1 reads | Spending any ticket could end an honest hold of another machine, if the twin reached the leader first. |

## What missed its mark

- A denial of 1,000 machines is seven datagrams and about 6 kB, where the design asked for about 3. The machines take 3 kB. The rest is each datagram's own approvals, mandate and path, without which it would not verify alone.
- Its block still carries each machine's credential, about 230 kB for 1,000, because readers of the log take names from there.
- The old rules are in `core/trust/old_*.go`, and not in `migrate`. They share `run` with the new ones, and moving them would export its state.
- No statement or block of version 4 holds a stand-in, but a server's directory still uses one for a machine whose credential is lost.
- [Ends](machines-that-end.md), and [tags and access rules](tags-in-the-log.md), have entries of their own.

## Wrong guesses

- That the leader could seal every removal that it holds. One that leaves the running signers no quorum would stop the log for good, so the leader checks that first.
- That `OldDenial` could lose its secret once `Disablement` had a type of its own. The files of 0.5.0 and 0.6.0 were decoded through it, so a stored secret would have made them unreadable. That was found by reading, and now has a test.
