# `restore` replaced sound settings if the keys were missing

**Found by:** firstday-13.

**Showed as:** Metrics that were switched on after the backup were off after the restore.

**Cause:** A directory without keys was taken for a new one.

**Fix:** Settings are taken from the backup only if they are missing or damaged.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestSoundSettingsOutlastTheRestoreOfMissingKeys`.
