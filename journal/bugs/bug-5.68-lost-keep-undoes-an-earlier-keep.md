# 5.68 A lost signer's `--keep-tokens` ends the tokens that an earlier one kept (open)

**Found by** independent testing of the fix of [5.49](bug-5.49-old-keep-outranks-a-later-revocation.md), by a model.

**Showed as** a depot that a retirement closed, as its plan said, though both commands for its machine kept tokens. The second was given in an outage, on a signer that was then lost.

**Cause.** That command's marks never left its signer, and a denial does not say whether it keeps tokens. The others take it for one that ends them.

**Not fixed.** What the others hold is the same with and without the flag, so no rule of theirs gets both right. It needs a denial that carries the wish, which is a new format and was not tried.
The fix of 5.49 stays, since a token that admits after it was to end is worse than a refusal. Repeating `revoke --keep-tokens` on a signer that holds the denial, before the removal, keeps them.

**Test.** `record/lost-keep-undoes-an-earlier-keep` is an expected failure.
