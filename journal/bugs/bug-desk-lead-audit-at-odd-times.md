# `audit --at TIME` answered for a time before the network, and misread a pipe

**Found by:** a lead of desk, which suspects repeated.

**Showed as:** For a time eight years before the genesis it called four signers trusted. On a pipe it said that a sound export was no log.

**Cause:** Stamps bound the height only from above there, and height 0 needs no proof. A time takes a second pass over the file.

**Fix:** Both are refused with their cause.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestAuditTrustsNobodyBeforeTheNetworkWasFounded`, `TestAuditSaysThatATimeNeedsAFileThatCanBeReadAgain`.
