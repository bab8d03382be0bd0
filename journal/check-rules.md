# A check of access rules and names

The reader wrote none of this code. The question was whether a lying coordinator, one stolen signer or a member's own packets can widen access or redirect a name.
Each fault below was first shown by a test that failed.

## Mended

| Who | Fault | Repair | Test |
|---|---|---|---|
| A stolen signer | It recorded a token with a tag that it may not grant. A granter adopted its tokens, as for a lost signer, and admitted the thief's machine with that tag. | Voters check the tags of a token's record. | `TestA2AnAdopterGrantsNoTagThatTheIssuerCouldNot` |
| Whoever shows a lagging machine its pages | The machine applied a checkpoint's narrower rules. It dropped that checkpoint for a later one, in which any machine's tags had changed, and went back to the earlier rules. | A sight keeps such a checkpoint. | `TestP7ALaterCheckpointBringsNoEarlierRulesBack` |
| The same | With two pages at different checkpoints, it used the older one's rules with the newer one's tags. A new tag then matched a wildcard that had gone. | A tag counts only if the machine had it by then. For a newcomer, its signer must have been able to grant it by then. | `TestP7AccessIsNeverWiderThanAtOneTrueHeadAndNeverGoesBack`, `TestA2EarlierRulesGiveANewcomerOnlyWhatItsSignerCouldThenGrant` |
| A member | It called port 22 from a port that the callee may call, and sent a false reset. The filter forgot the connection, and took it up again as the callee's call, which outlasted the rule. It needed no restart. | A machine is never the caller at a port on which it listens. | `TestA3ACallerCannotPassItsConnectionOffAsOneThatItAccepted` |
| The same, after a restart | The same, on real hosts | The agent lists the host's listeners when it starts. | `TestA3ARestartDoesNotSaveAConnectionFromAChangeOfRules` |
| Any token's holder | It joined as `db.mesh.internal`, and got the connections of `--forward ...=db.mesh.internal:80`. | A forward refuses a DNS name. | `TestA5AForwardToADNSNameNeverLeadsToAMachineThatIsNamedAfterIt` |

**A wrong guess.** The third fault seemed to concern only newcomers, and was first mended for those. A seeded test that shows pages in any order then found it for a retag too.
Its repair has a price: a pair whose pages are proved apart can be refused a new tag's access until the other page comes.

## Left open at the time

Each has since been mended, as has the check of kept machines below: see [tags](who-gave-a-tag.md) and [connections](who-opened-a-connection.md).

- A thief's retags outlast its removal. They stay within A2, since they are its own tags and cost its budget. But a machine that joined before the cut-off keeps that access until somebody takes the tag off, and the removal does not list it.
- A callee can pass a connection off as its own call, if it may call the caller's source port. Only a rule such as `tcp:*` allows that. Refusing it would reset the connections to a guest's listeners at each restart.
- A lagging machine cannot see that a tag was taken off and given back between two pages that it holds.

## Judged sound

- **A removal's kept machines skip the granter check.** That departs from A2's words, "every re-vouch". It adds no tag, though: each one was checked when it was given, and approvers may give any. They are not shown a kept machine's tags, and should be.
- **Abridged rules.** No head or evidence is taken without its rules, and the abridged form allows nothing. The author's tests cover this.
- **Old messages.** On real processes, a coordinator repeated all that it had sent and then fell silent, and both agents restarted. No access came back, and the last rule's deletion left the network closed (`TestP7ACoordinatorThatRepeatsThePastBringsNoAccessBack`).
- **By reading only.** A reclaim, a restoration and a binding cannot change tags, and a recovery cannot carry settings. The tunnel joins a peer's fragments before the filter, and starts again at an overlap. An ICMP error needs a permitted flow between the same two addresses. Forwards and SOCKS pass the same filter.

## Not covered

The faults of signers and of lagging machines were shown in the simulator and on the gate, and not on real processes. Nothing was tried with the lock off.
With `100.64.0.0` first in `resolv.conf`, glibc should ask the next server after a `SERVFAIL` or while the agent is down, and that server could then answer for a member. That was not run.
