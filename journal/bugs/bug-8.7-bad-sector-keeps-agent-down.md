# 8.7: an unreadable sector kept the agent down

**Found by** independent testing of machines, by a model.

**Showed as** an agent that kept trying to start until someone deleted `heads` or `journal`.

**Cause.** Every read error was taken for one that may pass. On a bad sector, or a file system with checksums, it is how damage shows.

**Fix.** `readOrLose` reads the file's witness (`height` or `journal-note`) and then the file again. If only the file fails, it counts as damaged. A disk that fails as a whole, or once, still costs nothing.

**What went wrong first.** The first fix let a revoked peer in. The test cut the power as well, which lost the unsynced `height`, and a file that cannot be read at all shows no height of its own.
That is the second half of KS5. So `height` is now synced about 0.5 s after any head that may have shut a machine out. Syncing `journal-note` too was tried and taken back:
a lost journal is always noticed, and a denial is to cost one sync.

**Cost.** Two more syncs after a revocation, a departure, a jump or an authority change, which nothing waits for. The window of KS5 falls from the kernel's 30 s to under 1 s.

**Tests.** `TestABadSectorIsDamageLikeAnyOtherAndOneFailedReadIsNone`; `e2e/outside/machines/bad-sector-in-heads`.
