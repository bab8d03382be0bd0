# Four ways in which a lost branch still gave wrong answers

Each was first shown by a test in `internal/sim/branches`.

## Withdrawn tokens came back

Only machines hold a lost branch, and their heads say nothing of tokens. In 10 of 10 seeds a withdrawn token, a closed depot's token and a withdrawn permit all worked again.

| Option | Verdict |
|---|---|
| Superseding needs `recover` | Machines on the lost branch would miss revocations until someone acts. |
| A rule: a supersession ends all earlier tokens | It changes the meaning of blocks that are sealed, and ends the tokens that the operator issued after the restore. |
| Signers withdraw by key all that was recorded before the fork, and vote only once the log has that | Chosen. It needs no rule or format, and `log` shows it. |

Every signer withdraws every issuer's keys, since an issuer may be off. So the log has each key once for each signer. Tokens that an old permit fetched after the restore go too.
Until a machine shows the branch, no server can know of its withdrawals.

## A wait ended on the lost branch

A signer's answer gave a height, so any branch that was as high ended the wait (10 of 10 seeds). It now gives the run and the hash too.
The machine used to keep each signer's first answer. An answer from another branch may never count, so a later one now replaces it.

Signers that restart while no replica runs still do not answer. Their roll call goes through the replicas, and without it a restart looks like a restore to before the revocation.
`TestSignersThatRestartWithoutAReplicaAnswerAWaitingMachine` has both runs. Answering in the first would let a revoked machine in during the second.

## A lost head was made good by a head of the other branch

A machine that knows which height it has lost asks no signer, and took a head as high from any node. Sending every such machine to the signers would silence a cut-off depot for one damaged file.
So `height` and the journal now name the run as well, and only a machine that comes back on another branch goes on to wait for the signers.

## A head older than 32 runs passed for an ancestor

After 34 joint restarts, all four machines of a lost branch jumped to the log and let a revoked machine back in. At a tolerance of 0 every restart of one signer begins a run, so that is no rare age.

| Option | Verdict |
|---|---|
| List more runs | It moves the limit, and changes the hash of sealed states. |
| Refuse what is not proved | Safe, but a machine that was only away could not catch up without the servers, against P6. |
| Refuse it, and keep the proof: signers open an epoch every 16 runs | Chosen. Trails keep the checkpoint of each epoch, and lists that overlap join into one. It costs one checkpoint in each proof for 16 runs. |

The first plan was a change with nothing in it. But that is the approvers' order to stop waiting for machines, which signers must never give unasked. The change states the settings again instead.

Where the proof has a hole, the head is superseded like a rival. A signer that finds the head in its own ledger repeats nothing for it.
Servers keep the old benefit of the doubt: a restored server that refused a later head would fork the log, where it now stops and asks for `recover`.
