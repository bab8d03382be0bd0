# 2.17: `backup` exits with 0 on a signer whose store is missing

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** a backup with keys and no log, from a signer whose volume was not mounted. The output says so, and the exit code does not.

**Cause.** `backup` compares the height with `held-a-log` only if there is a store.

**Fix.** `backup` refuses a directory with no store if its node has run: a signer by `held-a-log`, a replica by its pinned genesis. A cold signer's keys are backed up as before.

**Tests.** `TestBackupPassesNoNodeWhoseStoreIsMissing`. Script: `restores/backup-passes-a-missing-store`.
