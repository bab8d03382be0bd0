# 5.8 Tokens for `'s-Hertogenbosch` were issued for another depot

**Found by** independent testing of the operator's daily tools, by a model.

**How it showed.** The tokens were for `s-Hertogenbosch`, and outlived their own depot's withdrawal.

**Cause.** The reader took any leading apostrophe for the mark that keeps a cell text.

**Fix.** It is a mark only where something calls for one: a formula, number, date, address, key, heading or second apostrophe. Otherwise the row is refused, with the way to write either meaning. Cost: a needless mark, as in `'web1`, is now refused.

**Tests.** `TestAnApostropheThatMayBelongToTheNameIsNotDropped`, `TestScripts/token_runs_lose_nothing`. From outside: `commands/depot-that-begins-with-an-apostrophe`.
