# Revoking ends no token

**Problem.** In 0.8.0 a revocation that left a depot empty also ended the depot's tokens. A revocation says nothing about tokens, so
signers inferred the closure from marks, turns, wishes and emptiness: 1,250 lines and about 30 journal entries. Six cases were still open.
A lost disk or a timeout left a depot open, a late command closed one again, and one command said that ended tokens stayed. Revoking 132 of
133 machines ended nothing anyway. Each over-budget `revoke` also logged marks, which `log` showed as withdrawals that nobody had made.

**Options.**

| Option | Verdict |
|---|---|
| Put the wish in the revocation | A denial has no room for it, and 0.8.0's agents must still read denials. It would remain an inference about emptiness. |
| Close at the seal that empties a depot, and at no other time (5.25) | Still an inference. A machine that joins just before the seal keeps the depot open. |
| The operator says it: `depot close` | Chosen. It deleted about 1,400 lines of code and added about 200. |

**Design.** `depot close` seals the closure first, and then revokes the machines that were admitted at or below the closure's block. In that order no
machine can join on an old token and escape. The other order needs a wait after every emptying revocation, which was `emptying.go`.
The command keeps no state: a run that is interrupted is finished by running it again.

`revoke` now lists the live tokens that could bring its machines back. It asks for them after the revocation, so the revocation waits for nothing.

**Cost.** `depot close` needs a quorum, and revokes nothing without one. `revoke` still works with everything down. A script that relied on the old
rule must change. Running `depot close` again after the depot has reopened closes it again, as the name says; its plan lists the machines first.

**The old code against the property.** `TestG1NoRevocationEndsAToken` is 0.8.0's `TestADepotsTokensEndOnceHoweverRevocationsEmptyIt` with the last
assertion reversed: on the same 24 seeds, 0.8.0 passed by refusing the token. `TestG1ALateOrRepeatedClosureEndsNoLaterToken` and
`TestG2EveryCommandThatSucceededStandsOnAnyOldDisk` cover the rest of the property.

**Old data.** Proposal files with `Closes-Depots` open, and the header is ignored. A closing that 0.8.0 had stored is finished once, for the depots that its plan had named.
The machines in the same row served only to infer further closures, which no operator had been shown, so those are dropped.
