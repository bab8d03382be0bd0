# A heal undid changes that were made after the restore

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** A tag, a resumption and a reinstatement were undone, though the lost branch had restricted nobody.

**Cause:** Signers compared the two heads, and took all that the rival had inherited for its own acts.

**Fix:** They compare the rival with the state at the fork. See [The state at the fork](../the-state-at-the-fork.md).

**Cost:** A heal of such machines waits for a replay of the log. A fork below a recovery keeps the old rule.

**Test:** `TestAHealCarriesEachActOfTheRivalOnceAndNothingElse`, and `forks/heal-undoes-changes-made-after-the-restore`.
