# 6.69 `backup` refused a replica that runs by its flag

**Found by** independent testing of the fix of 6.63, by a model. That fix caused it.

**Showed as** "not fit to back up" on a healthy replica, whose saved `listen` was a port alone and which ran with `--listen`. 0.7.0 backed it up.

**Cause.** `backup` refused settings that a start without flags refuses, though `restore` takes them.

**Fix.** It writes the backup and names the setting, as `restore` does. `doctor` still fails for it.

**Tests.** `TestSettingsThatCannotStartAreNamedAndStillBackedUp`; `restores/backup-refuses-a-replica-that-runs-by-its-flag`. The script of 6.63 now accepts a backup that names the file.
