# A replica that had lost blocks was backed up

**Found by** the report `chores`, on real processes.

**How it showed.** After a replica had started on a shortened or empty store, `backup` exited with 0 at a lower height.

**Cause.** `backup` knew the earlier height only from a file that signers keep.

**Fix.** It reads the mark by which a replica tells signers that its store is whole. Without that mark it refuses, unless the replica is ready or the store is from 0.7.0 or earlier. So it also refuses a new or restored replica that has started and has yet to catch up.

**Test.** `TestAReplicaIsNotBackedUpUntilItHasCaughtUpAfterALoss` and `restores/backup-passes-a-replica-that-lost-blocks`.
