# `backup` passed a damaged write-ahead log

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** a backup of height 0 from a stopped signer that had stored height 3, after one bit of `data/*.log` was changed.

**Cause.** Pebble takes a bad record for a write that was cut short, unless a later 32 KiB block says that it was synced. A new store's first log has no such offsets at all.

**Fix.** For a stopped node, `backup` walks the last log itself, and refuses if a record or the mark of a clean close follows the first bad one. It also compares a signer's height with `held-a-log`, which shows a log that was cut or lost.

**Cost.** A stopped signer whose store was set back must be started before it is backed up. So must a node whose last writes a power cut stored out of order.

**Left.** The last record, and a node that starts on such a log, are [KS9](bug-KS9-damaged-log-drops-votes.md). `restore` takes what can be read. Pebble copies a running node's log while it grows, so a sound snapshot may have the same kind of hole.

**Tests.** `TestDamageToAWriteAheadLogIsToldFromAWriteThatWasCutShort`, `TestBackupPassesNoStoreThatHasLostItsLastWrites`. Script: `restores/backup-passes-damaged-write-ahead-log`.
