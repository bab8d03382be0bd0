# 5.63 A `revoke` that waits ends a token that was issued before its seal (open)

**Found by** independent testing of the fix of 5.58, by a model. It came with that fix.

**Shows as** a new token that is refused. `revoke` waits on a signer that is cut off. A machine joins the depot, another signer runs `token withdraw --depot` and issues a token, and the link comes back. The command seals its revocation, closes the depot as planned, and says so.

**Why it stays.** The log is the same if the withdrawal and the token came before the command, on a signer that was already cut off. The operator has then agreed to end that very token, and sparing it is 5.58. Only clocks could tell the two apart. A token that admits after its closure is worse than a dead one, so the fix of 5.58 stays. 5.60 covers a closure that came after the machines had gone.

**Meanwhile.** Issue the replacements' tokens after the revocation is sealed.

**Test.** `record/waiting-revoke-closes-a-depot-again withdrawn`, expected to fail.
