# `restore --passphrase-file` replaced sound keys

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** keys under a retired passphrase, or under none, after a restore with a passphrase that was not the directory's.

**Cause.** Any failure to open the keys counted as damage. And the backup's keys had to open too, even when they were not taken, so the current passphrase was refused.

**Fix.** The passphrase is that of the keys which the directory will have. If it fails and the file shows no damage, `restore` refuses and changes nothing.

**Cost.** Keys without `keys.sum`, whose damage only the passphrase shows, must be moved away by the operator.

**Tests.** `TestNoPassphraseMakesRestoreReplaceSoundKeys`. Script: `restores/restore-brings-back-old-passphrase`.
