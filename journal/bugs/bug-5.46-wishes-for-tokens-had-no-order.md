# 5.46: an earlier `revoke` ended the tokens that a later `--keep-tokens` was to keep

**Found by** independent testing of restores, and of a record of requests, by a model. Both forms are gaps in the fixes of 5.26 and 5.33.

**How it showed.** `revoke` was proposed on one signer and repeated with `--keep-tokens` on another; the first signer closed the depot at the seal. Or the first proposal was discarded, and the depot was closed by hand after the second; the seal closed it again.

**Cause.** Marks are a set, so nothing said which command came last. Two guesses stood in for that: a mark that keeps lapsed at the depot's next closure, and the signer of a command without the flag heeded none.

**Fix.** One order for each machine (`wishes.go`). A command that is to end tokens takes the machine's next turn, by a numbered mark. One that keeps them names the turn that it has seen, and holds until the next is taken.
So the later command wins, and of two that could not know of each other, the one that ends tokens. A proposal takes its turns on a confirmed head, once, and its signer heeds the log from then on. A lone revocation takes them ahead of itself, and its signer heeds no mark.

**Cost.** One more key in the log for each machine of a depot that a proposal revokes, and a row on its signer. Each repeat logs them again. The marks that keep tokens have a new form, so one that an unreleased build logged is not heeded.

**Left.** A `--keep-tokens` on a signer that has not seen the last turn loses, and says that it is not sealed.

**Tests.** `TestTheLastCommandForTheLastMachinesSaysWhetherTokensEnd`, a property over commands, signers, restarts, discards and closures, which 6 of its 32 seeds failed before; `TestOfTwoCommandsThatCannotKnowOfEachOtherTheOneThatEndsTokensWins`;
`restores/discarded-revoke-ends-replacements-tokens`, `record/keep-tokens-on-another-signer-is-overruled`.
