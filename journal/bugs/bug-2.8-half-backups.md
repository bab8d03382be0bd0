# A killed `backup` left a cut file, and a full disk was blamed on the backup

**Found by** independent testing of restores, by a model.

**Showed as** a cut file under the final name, a repeat that failed with "file exists", and a snapshot that stayed until the next start. `restore` onto a full disk said "not a whole meshlock backup", with exit 2.

**Cause.** The archive was written under its name, and every error of unpacking was put down to the file.

**Fix.** It is written to a hidden file and renamed once it is synced. The next backup removes what a killed one left, there and in the node's directory. An error of the system is reported as such, with exit 1.

A file without a name (`O_TMPFILE`) would leave nothing at all, but network file systems, where backups often go, lack it.

**Tests.** `TestABackupHasItsNameOnlyOnceItIsWhole`, `TestABackupNamesItsRoleAndIsNotBlamedForTheDisk`. Scripts: `restores/interrupted-backup-leaves-pieces`, `restores/full-disk-blamed-on-backup`.
