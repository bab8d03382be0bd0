# resign-8: a restart of all servers dropped a stored withdrawal

**Found by.** The report resign-8.

**Showed as.** A cut-off signer stored the withdrawal of a token that it had missed. Every server restarted, and the token still admitted.

**Cause.** The token was in the last block, whose stamps stayed in memory until the next block. Without them nothing showed that it came before the command.

**Fix.** A signer writes the head's stamps if no block follows within 2 s.

**Wrong guesses.** Writing them at a clean stop would miss a power cut.

**Cost.** One write on each signer whenever the log comes to rest.

**Left.** If every server stops within those 2 s, the token stays and no alarm says so. The command's advice to repeat it still holds.

**Test.** `TestAStoredWithdrawalOutlastsACrashOfEveryServer`, `resign/restart-drops-a-stored-withdrawal`.
