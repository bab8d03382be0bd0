# K14: a stolen signer could fill the servers' memory within minutes

**Found by.** The project's own record of its check of tokens.

**Showed as.** The limits let one signer add 170 million tokens a day, and 100,000 withdrawn keys a second. Every server keeps those in memory.

**Cause.** The limits were made for bursts, and charged a withdrawal by the update.

**Fix.** Each replica takes 2,000,000 new keys from one signer, and then 10 a second. Withdrawing a recorded token is free of that, so the clean-up after a theft never waits for it.

**Wrong guesses.** A cap on the total would in time stop every honest signer, because the log never forgets a token.

**Cost.** This bounds the rate and not the total: a thief still adds up to 2 GB at once and 0.9 GB a day through each replica, until it is removed. A restart of a replica renews the allowance. Freeing that memory needs a new rule of the log.

**Test.** `TestAThiefMakesServersKeepFewKeysInADay`.
