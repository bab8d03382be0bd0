# K13: a restart enforced a denial that had found no room

**Found by.** The project's own record of its check of denials, and then a run on real processes.

**Showed as.** A machine blocked two machines for a signer whose budget was one, after any restart.

**Cause.** A denial that waits for its machine's admission is stored. If it then finds no room, the journal only left it out of its next rewrite. A start takes every stored denial for one that it has enforced.

**Fix.** The journal and its copy in memory are rewritten at once without such a denial.

**Wrong guesses.** That this took a restart while the machine was still behind. [That case](../signers-cannot-tell.md) remains, but the restart could come at any later time.

**Cost.** One rewrite of the journal for each head that crowds denials out, which takes a signer that has overspent.

**Test.** `TestADenialThatFoundNoRoomDoesNotComeIntoForceAtARestart`, `revocations/restart-doubles-a-budget`.
