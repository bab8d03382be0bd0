# A restart took a backup's snapshot away

**Found by** independent testing of restores, by a model.

**Showed as** an empty backup with exit 0, or a sound store called damaged, when the node restarted during `backup`.

**Cause.** Whoever took the directory's lock removed every scratch folder. The check then made a new store where the snapshot had been.

**Fix.** A scratch folder is locked by its user, and only those that nobody holds are removed, by a rename first. A backup that loses its snapshot before it holds it asks for another.
The check creates no store, and the archive takes exactly the files that were checked, so a node of 0.7.0 that removes them makes it fail.

**Tests.** `TestASnapshotIsSweptOnlyOnceNobodyHoldsIt`, `TestInspectChangesNothingAndCreatesNothing`. Script: `restores/restart-during-backup-takes-its-snapshot`.
