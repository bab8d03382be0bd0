# KW5: `token list` passed for whole on a signer that had lost its records

**Found by** reading, by a model. It had been judged to have no fix, which holds for the tokens themselves and not for the loss.

**Showed as** an empty list, and then a join on one of that signer's tokens.

**Cause.** A signer knows at its start that its store is not its last, and forgot that once it had caught up.

**Fix.** It stores that. The list then has a row with the state `unknown`, also in JSON, until a withdrawal ends the tokens that have no record.
An exit code would have broken every script that lists tokens after a restore.

Independent testing of restores, by a model, then found a signer that raised the alarm for lost writes and had no such row. That finding now counts too, also at a later start (`tokens/lost-writes-leave-token-list-whole`).

At first it went by heights, and so missed a store that was lost before the first block, or an old one of the same height. The ID of the last token is now kept in `last-token`, beside the store. That costs a sync for each run of tokens.

**Left.** A whole disk that is rolled back is the same as one on which the token was never issued: no other node hears of a token before it is used. The row also stays after a recovery, which has ended those tokens.

**Tests.** `TestASignerThatHasLostRecordsSaysSoUntilTheirTokensEnd`, `TestASignerKnowsThatItLostATokensRecordThoughNoBlockHasCome`; `recovery/token-list-passes-for-whole`, `recovery/working-token-is-not-listed`, which shows what is left if it is given `whole`.

**A later sighting.** Once, a record's check found three tokens missing from the list of a signer that had been rolled back and restarted. Independent checking, by a model, got that symptom in 5 of 5 tries from a signer that had once withdrawn a label.
Those tokens were dead, so the list was right. That the first sighting had this cause is likely, but was not checked against its record.
