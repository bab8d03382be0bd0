# 9.9 A member that only claimed to fetch denials held up its depot

**Found by** independent testing of downloads on slow lines, by a model. It was never released.

**How it showed.** A depot's first machine named a new large denial every 0.7 s. Behind 512 kbit/s, none of the others had the head after 60 s.

**Cause.** Each such word renewed the wait, and nothing bounded their sum. A contact's proof on a slow path waited for the same word, also without bound.

**Fix.** All word of denials shares one wait of 20 s, until there has been none for as long. A contact puts off its proof for 20 s at most, and a head waits that long for a denial on a full line. [9.8](bug-9.8-slow-replica-holds-a-depot.md)'s rule covers the heads too.
Cost: blocks no longer wait for true denials that need over 20 s.

**Tests.** `TestAllWordOfDenialsSharesOneWait`, `TestAContactsProofWaitsForADownloadOnlySoLong`. From outside: `claimed-denials-hold-a-depot`, also with `head`, which now take 16 and 19 s.

**A lead that was no bug.** `swapProofs` counts a proof as asked for even when it is put off. It forgets that at each tick, and asks again.
