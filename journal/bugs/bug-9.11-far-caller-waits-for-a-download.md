# 9.11 A far caller waited up to 20 s while the other's depot downloaded

**Found by** independent testing of the fix for [9.8](bug-9.8-slow-replica-holds-a-depot.md), by a model. It came with the fix for 9.7, and was never released.

**Cause.** A handshake of 0.45 s looks like one that has stood in a queue, so the proof that the call needed was put off for the head.

**Fix.** A proof waits 20 ms at most for each machine in a lower slot of the depot. Only a large depot needs enough proofs to fill its line.

**Tests.** `TestAContactsProofWaitsForADownloadOnlySoLong`. From outside: `far-caller-waits-for-a-download`, which now takes 1.6 to 4.2 s.

**What is left.** Beyond a depot's first hundred machines such a call can still be late. Without any wait, their proofs kept a large depot from its heads: cause 4 of [9.1](bug-9.1-late-depot-never-catches-up.md).
