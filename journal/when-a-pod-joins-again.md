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

What it costs:

- Replicas of 0.10.0 skip the question, so an ended pod waits until one that it knows is upgraded, or it loses its volume.
- A pod that silence ended gives up its identity before its token is judged. If the token is spent, neither `resume` nor `reinstate` brings it back.
- A pod that is stopped before it hears of a person's order still tries to leave. If that reaches the log, it joins again.
