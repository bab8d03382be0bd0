# Healing forks by a vote, and descent by hashes

## The problem

Up to 0.9.1 a fork healed because each signer *approved* things unasked: the rival's revocations, a new epoch, and one more epoch every 16 runs.
It also withdrew tokens and discarded approvals by guessing their dates. Version 4 forbids unasked approvals. Three known issues had another
root: runs cannot tell two branches apart if the signers kept their memory. And every proof carried every past epoch.

## Healing

| Option | Result |
|---|---|
| Only `recover` heals | Least code, but a fleet stays split until approvers wake. Refused in the design. |
| A heal that voters check against the rival when they vote | A voter without the rival cannot vote, so one slow roster stalls every revocation. A locked block could not be judged again after a restart. Not built. |
| **A heal that carries a quorum's votes** | Signers vote on the heal beforehand, and the block is valid by sealed state alone. Machines check the quorum. |

We first meant to end tokens by one height in the state. That touched every reader of a token's state, so the heal lists keys instead, and their effects are ordinary withdrawals.

A permit of 0.8.0 was logged late, and its record looks like a new one's. So a fork from before the records ends every permit. One case is lost since 0.9.1, whose issuer knew its own old permits: the issuer stays off until after the fork, and only the lost branch sees it withdraw such a permit.

A heal does not copy the rival's changes of authority. A rival is credible on fewer votes than a quorum, so copying would let those change the authority.
It touches no ticket either: raising a counter would make an unsealed hold look spent.

"By identity" was not enough. A machine that the rival revoked and reinstated would return with its old key, so the heal also ends an admission
from before the fork if the rival has another. A test runs all 100 pairs of ten histories. It found nothing, but the test of a head *below a recovery* did:
a stand-in's address made a reinstated machine look older than that head. A guess from an address now needs a proved rival.

The "undecided" alarm is gone. A vacant slot keeps its binding, which tells whose address it was, and settles the cases that the alarm was for.
One case is left, and no node can tell its two runs apart. In one, machine X joined before the fork at address A, and the rival revoked it and reused its slot.
In the other, the rival admitted Y at A, revoked it and reused the slot, while X got A after the restore. If a recovery has lost X's date, both give the same two heads. We revoke, since that can be undone.

## Descent

| Option | Result |
|---|---|
| Delete runs, and go by hashes alone | A machine could not refuse a rival without a server's answer, and agents of 0.9.1 need runs. Not built. |
| No jump without a proof | Only servers have the hashes, so a depot could not catch up without them. Not built. |
| **Runs refuse, hashes decide** | A machine jumps, keeps its old head, and its gate refuses whom that head had ended. |

The history costs 285 bytes on average over 300,000 blocks, and 0.9 µs for each block.

A supersession names one block. We wanted one heal to cover that block's ancestors too, but nobody has the rival's hashes. So runs still let such machines move, and each different head then gets a small heal of its own.

The first version stored the anchor at every jump. That is a second roster, 2 MB at 40,000 machines, where a short jump had cost one small append. It is now stored at once only if it shuts somebody out.

A higher rival of the same run cannot be told from the log's future by its checkpoint: its peaks may all reach above the server's head. The holder's headers tell.
We first asked for those only if the checkpoint seemed to follow, and so forgot the rival whose checkpoint plainly did not. One of 40 random pairs of heights found that.

## Proofs that do not grow

With 12 signers, and changes that keep them:

| Changes | Every epoch, kB | A machine's proof, kB | A proposal's proof, kB |
|--:|--:|--:|--:|
| 10 | 32 | 26 | 5.3 |
| 700 | 2,124 | 27 | 5.4 |
| 10,000 | 30,937 | 27 | 5.4 |

Our first rule let a proof skip to any epoch that the known signers had sealed. That is safe, but a peer could leave out a change of signers, and the machine
would then pin a checkpoint that honest trails drop. After losing its heads it would be out for good. So a trail skips only between equal signers, and only a proposal skips further.

Choosing the epochs afresh for each proof took 172 ms on a server with 10,000 of them. The trail now notes each lasting epoch as it is added.
