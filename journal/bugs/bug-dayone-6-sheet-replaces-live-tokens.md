# A repeated `token create --csv` replaced another signer's live tokens

**Found by.** The report dayone.

**Showed as.** Tokens of a signer that still ran 0.8.0 were called ended and dropped from the file, and later admitted machines.

**Cause.** An unlogged token is judged by its row on the issuer's disk. Another signer has no such row, and took it for lost. So any withdrawn label, or any earlier closure of the depot, seemed to end the token.

**Fix.** `JudgeTokens` refuses where only that row could decide. The command exits with 5, changes nothing and names the issuer.

**Wrong guesses.** None.

**Cost.** If such a token really was ended that way, the run must be repeated on its issuer until the token expires.

**Tests.** `TestASignerDoesNotGuessThatAnothersOldTokenHasEnded` and `upgrades/sheet-replaces-live-tokens-of-an-old-signer`.
