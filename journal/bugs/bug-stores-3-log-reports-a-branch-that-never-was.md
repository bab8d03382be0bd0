# After a plain upgrade, the log reported a lost branch

**Found by:** the report `stores`, on real processes.

**Showed as:** `log` called the log's own block 3 the head of a superseded branch.

**Cause:** No block below the switch can be proved to a machine, so signers name it in a heal. Every heal was worded as a fork.

**Fix:** A heal that names the log's own block says so. The entry itself is still sealed.

**Cost:** None.

**Test:** `upgrades/upgrade-logs-a-lost-branch-that-never-was`.
