# A discard is a record in the log

## The problem

An approval is a signature, and stays valid for ever. Up to 0.8.0 a signer that took one back told the others by mail: first in a list with a version, then also in single acts that
a later approval "undid". Both needed an order between one signer's words, and a restored disk has lost that order. Bugs 5.43, 5.50, 5.67 and 5.69 were each a wrong guess at it, and two were made by the fix of another.

## The decision

A discard names one signature, is sealed, and is final. The next approval is another signature, so nothing needs an order.

| Question | Options | Choice |
|---|---|---|
| The next signature | Random, or the first generation that is not discarded | The generation. With random ones, a restored signer could have two live approvals and know of one, so a confirmed discard could leave an approval standing. |
| A signer that approves before it has caught up | Refuse, or repair | Repair. Removals must be approved with the coordinator down. Such a signer may repeat a discarded signature, so it approves again if it finds that. The note to do so is in memory only: on a backup it would revive an approval. |
| The signer's own copy of its discards | None, or rows | Rows. They carry a discard over a restart, the switch to version 3 and a recovery, which empties the registry. An old copy of them is harmless, since each is final. |
| Discards stored by 0.7.0 and 0.8.0 | Log them all, or keep them | Keep them, read-only, until their signer has logged one. They name only a digest, from which no statement or signature can be had, and only their own signer may log them. |

## What failed

The first command discarded whichever approval the signer held. `TestARestoredSignerRevivesNoApprovalThatItTookBack` failed in three of seven cases: a restored signer held the first approval, or none, while the
others held the second. The command would have succeeded once the replicas came back. It now has a quorum confirm the head, and then names the current generation, whether or not the signer remembers giving it.

That plan is the first of two calls, which also keeps a paused signer from acting on a command that has given up (bug 5.59 has the method).

## Left

A signer that approves before it has caught up, and restarts again before it does, can lose that approval. `proposal show` then lists it as discarded.
