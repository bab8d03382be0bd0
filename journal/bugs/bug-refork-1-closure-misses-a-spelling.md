# refork-1: a depot's withdrawal missed a token that was issued for the same text

**Found by** testing the fix of desk-13 on real processes.

**Showed as** a token that admitted a machine after `token withdraw --depot` had succeeded, where the log has that depot with a separate accent.

**Cause.** That fix closed only the stored spelling, while `token create` composes the name.

**Fix.** Both spellings are closed.

**Test.** `TestADepotIsClosedInTheSpellingThatTheLogHas`, and `tokens/withdrawal-misses-a-token-of-the-same-spelling`.
