# A discard ends a denial that came after it

## The problem

Two promises pull apart. A discard that exited with 0 must hold, and one stolen approver must not be able to lift an approved denial. 0.10.0 kept only the second:
the rules ignore cancellations for denials, so a signer that was behind revoked machines with a discarded approval (doubts-7).

## The options

Only the last was built.

| Option | Against |
|---|---|
| A discard opens a new epoch | One stolen signer could void every proposal, again and again. |
| The denial becomes stale where it arrived | Machines stay blocked until a dismissal, so the discarded approval still takes effect. |
| The rules refuse the order | A leader of 0.10.0 would put it in every block, and nothing would be sealed. |
| **The log orders the two** | It rests on an honest leader to leave the order out. |

A voter refuses a block with a cancellation while it enforces that denial, unless the block also seals the denial. So a sealed cancellation came before a quorum had the denial, and every node may end the denial on seeing it.
The voter passes the denial on, and the leader seals that first, so the refusal stalls nothing.

## Machines have no registry

The first version had machines remember the cancellations in the blocks that they replay. One that had restarted or jumped took the denial, and kept it with no alarm, since no server would seal it.
Storing cancellations would not help a new machine. So a node that refuses such a denial answers with the sealed block. In `TestNoMachineKeepsADenialWhoseApprovalWasTakenBack`, two of three machines have restarted and all end the denial.

## Cost and limits

- A replica that is still loading its directory seals no order, since it cannot see the cancellations. Holds do not wait.
- Signers that have prepared the discard's block commit it even if the denial then arrives. A thief who also holds the coordinator can widen that moment, for a proposal that he approved. The proposal is then short of one approval.
- A machine whose neighbours all lack the block keeps the denial until a change and a dismissal.
- An agent of 0.9.1 keeps a denial's twin whatever the log says. So while those are supported, a discard stops no revocation or removal.
- Restored servers may lack the cancellation, so a discard stops no recovery.
