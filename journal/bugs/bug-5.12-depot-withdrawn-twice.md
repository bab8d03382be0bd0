# 5.12 A depot's withdrawal took effect twice

**Found by** independent testing, by models, of the servers, and of the clients' record.

**How it showed.** It exited with 5 on a signer that was cut off, and was repeated on another. When the first returned it closed the depot again, and ended newer tokens.

**Cause.** The waiting signer numbered its mark from the head at which it was at last confirmed.

**Fix.** Only while the command waits is the mark numbered from a confirmed head. Afterwards all that goes on is the mark that was next when it began, which a repeat has already used.
Cost: if that signer had missed an earlier closure, a command that exited with 5 has no effect until it is repeated.

**Tests.** `TestAWithdrawalThatTimedOutTakesEffectOnlyIfNoOtherDid`, `TestTheClosingsThatAnOlderProgramStoredAreFinished`. From outside: `tokens/depot-withdrawn-twice` and `tokens/failed-depot-withdrawal-strikes-again`.
