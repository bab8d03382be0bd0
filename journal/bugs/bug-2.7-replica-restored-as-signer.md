# A replica's backup went into the signer's directory

**Found by** independent testing of restores, by a model.

**Showed as** exit 0 on a new host, and a replica's service that then found no directory. Later backups preferred the stray folder.

**Cause.** `restore` chose its directory before it had read the backup, and left one that it had made even if it refused.

**Fix.** It reads the backup's card first, and goes to that role's directory. One that it made and did not fill is removed.

**Tests.** `TestABackupNamesItsRoleAndIsNotBlamedForTheDisk`, `TestNeitherCommandPassesADamagedFile`. Script: `restores/replica-backup-restored-as-signer`.
