# 6.30: `backup` of a node on a read-only disk timed out, and blamed another backup

**Found by** independent testing of the operator's tools, by a model.

**Cause.** The node waited for its writes before it tried to make the snapshot's folder, and the command had one hint for every silence.

**Fix.** The folder comes first, so the disk's error comes at once, with the way that works: a backup of a stopped node writes nothing there. If a node answers and gives no snapshot, the hint has its reason.

Reading a running node's files in place was rejected, since it starts to write as soon as the disk is mended.

**Tests.** `TestABackupThatGetsNoSnapshotGivesTheNodesReason`; `restores/backup-on-read-only-disk-blames-another`, which alone covers the order.
