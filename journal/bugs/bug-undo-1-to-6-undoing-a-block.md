# undo-1 to undo-6: faults in undoing a suspension or a revocation

Found on real processes before 0.10.0 was released. Each has a script in `e2e/outside/suspensions`.

| | What happened | Cause | Fix |
|---|---|---|---|
| undo-1 | A thief revoked `till`, admitted its own `till` and revoked that too. After its removal, `reinstate till` let the thief's machine in. | A reinstatement gives a new vouch, and nothing looked at the old one. | Signers refuse a machine that a cut-off leaves out, and `--since` passes over it. |
| undo-2 | `leave` succeeded on a revoked machine, and a reinstatement brought it back. | The wish to leave was stored only with the erasure of the keys. | It is stored when it is made. |
| undo-3 | Three resumptions at once passed a permit's limit of one. | Of what was unsealed, only holds and proposals counted. | Resumptions in the outbox count. |
| undo-4 | A machine that had missed its revocation came back 15 to 18 s after its start in a depot of 30, in three runs of four. | Only a server can prove its end, and it tried its neighbours in turn. | It turns to the replicas once a peer with a newer head will not serve it: 0.5 s. |
| undo-5 | A permit for one machine a day spent all of its signer's tickets, by suspending and resuming that machine. | A machine counted once a day. | Each suspension on a ticket counts. A revocation after it does not, so a permit at its limit can still escalate. |
| undo-6 | A revocation and a reinstatement ended another signer's suspension, and no plan said so. | The roster entry goes with the revocation. | The ledger indexes resumptions too, and the plan names each suspension. A cold signer has no log, and cannot. |

Two smaller ones have no script. `approve` of a resumption succeeded although its only machine had been revoked since, and is now refused.
The `lapsed` alarm said "is in" of a suspended machine. The first guess was to drop the alarm then, and the blocklist's model refused that at once:
a revocation that has become a suspension can be ended by one signer, so somebody must be told. Only the words changed.
