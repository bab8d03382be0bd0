# Commands took one text for different machines

**Found by:** desk-4, api-4, tools-8 (whole-7) and desk-9, and the property test below.

**Showed as:** `audit --machine` of a revoked identity printed the chain of a machine that had copied it, and missed a name with a separate accent. `log --machine` gave nothing for a short identity, and left out the revocation of an `unknown` machine. `why` called a mistyped name refused. After a recovery, the identity of an `unknown` machine meant whichever machine had copied it for a node key.

**Cause:** Servers, `audit` and the filter of events each had their own rules for matching a text, and only the first had any for choosing among matches.

**Fix:** `query.Text` says how a text fits a credential, and `query.Choose` which of the machines that it fits is meant. A server finds the candidates in its ledger, and `audit` in its file. `log` has the server resolve its text first. Every command leaves the two spellings of an accent to `selection`. A text that means no machine gives code 4.

**Wrong guesses:** That `log --machine NAME` should give only the latest holder's events. A follower that resumed after the name had passed on would then miss the revocation.

**Cost:** `log --machine` with a short key, or for a machine that has gone, reads the former machines first.

**Test:** `TestEveryCommandMeansTheSameMachineByATextOrRefuses`, `TestOnlyMachinesThatRefuseEachOtherAreCalledRefused`, `TestADecoyCannotTakeTheIdentityOfAMachineThatJoinedInLostBlocks`.
