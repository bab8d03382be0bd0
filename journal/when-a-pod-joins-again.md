# When a pod joins again

An agent with `--token-file` used its token once, at its start, if its disk said that it had gone. Five finds came of that (life-8, wild-3, ballot-5, ballot-17 and Q28). A pod that silence had ended stayed out, since it learnt so after the start. One that a person had shut out came back, or lost the identity that a reinstatement needs.

The rule is now that the token overrules no person:

| The machine | What the agent does |
|---|---|
| Was revoked for silence | Joins again at once |
| Is ephemeral, and suspended for silence | Leaves, and joins again |
| Left, or its term is over | Joins again at the next start |
| Was revoked or suspended by a person, or ended in lost blocks | Keeps its identity, and does not leave at a stop |

A suspension's holder is in the roster. The cause of a revocation is not, and a revoked machine may not read the log. These ways to learn it were considered; only the last was built.

- **Infer it** from having seen the idle suspension. A pod that was down has seen nothing, and a person may revoke an idle machine.
- **Repeat the join under the old identity,** and have a signer sign the cause. The signer could judge the token too, before the keys are replaced. But the request needs a node key that has been erased, and could be admitted after a recovery.
- **Ask a replica** (`AskWhyOut`). Its word proves nothing. A liar can only make a machine that is out use a valid token, which a thief with the disk can do anyway.

The first version left on an idle suspension without knowing that its token worked (tiller-1). Deleting that step looked smallest, on the wrong guess that the signers would end the pod anyway. They do not, since it answers them again, so it stayed suspended for ever (wild-3, with `idle`). Now the question names the token, which the agent reads from its file again, and the pod keeps its identity while the replica calls the token spent.

The replica also gives no cause if the machine ended under a person's suspension, or a person asked to keep it out once it was out (tiller-3 and tiller-4). An act on its whole depot counts as that.

What it costs:

- Replicas of 0.10.0 skip the question, so an ended pod waits until one that it knows is upgraded, or it loses its volume.
- A replica judges only the token's uses, withdrawal and expiry. If the join is refused for another cause, or another pod takes the last use first, neither `resume` nor `reinstate` brings the pod back.
- A pod that stops catches up with the replicas before it leaves (tiller-5). After 1 s one replica will do (ledgerman-3). A suspension that is sealed between the two is shed.
