# A command succeeds on a receipt, not on a seal

## Problem

With two of three replicas killed, `revoke`, `rotate`, `join`, `approve` and `token withdraw` succeeded for up to 1.8 s. The leader
spreads a block as soon as it is sealed, and signers and agents answered their callers when their own head held the update.
The receipt, which does wait for a majority, served only as a quicker way to get the block.

## Options

Only the last was built, and none was timed against another.

| Option | Why not |
|---|---|
| The leader holds a block back until a majority has it | Enforcement would wait for the followers' disks. |
| Keep the first submission open until its receipt | A repeat, a restart or another signer finds the update in its log and has no submission. |
| A new question, "is this height stored?" | 20 bytes, but a replica of 0.5.0 would not answer, so joins would stop if a signer were upgraded first. |
| **Submit the sealed update again** | Chosen. Replicas already answer a repeat with a receipt, and only from a majority. |

A receipt covers every lower height, so a signer keeps one number, and repeats at most one update for each block that a caller
waits on. The issuer of a token replies to a join only then. So a machine that has joined needs no proof later, and a repeated
`join` still works with the coordinator down. The cost is that an update whose block arrives first is sent twice.

## What went wrong

A revocation that revoked nothing now has an empty receipt. The simulation's judge took that for a head at height 0, and failed
until it was taught otherwise.
