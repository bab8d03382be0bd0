# 2.22: `backup` passed a running signer that had lost its log

**Found by** independent testing of restores, by a model.

**Showed as** a backup of height 0, with exit code 0, from a signer that had started on an empty volume and reached nobody.

**Cause.** Only a stopped signer's store was compared with `held-a-log`.

**Fix.** Every signer's is. The file is read before the snapshot, so it is never ahead of a sound one.

**Tests.** `TestARunningSignerThatHasLostItsLogIsNotBackedUp`, and `restores/backup-passes-a-running-signer-that-lost-its-log`.
