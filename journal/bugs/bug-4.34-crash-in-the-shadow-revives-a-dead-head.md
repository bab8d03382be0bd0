# 4.34: a crash just after a restore revived the dead head

**Found by** reading the fix for [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md), by a model. Independent testing of restores, by a model, then showed it on real processes.

**Showed as** a restored machine that was back at its lost head, after a crash in its first 20 ms or so. Sealing stopped, or a revoked machine got back in. With damaged heads it could instead wait for the lost height.

**Cause.** The shadow is two files. The first was written with the restored disk's height while the second still had the lost head, and the next start saw no restore in that.
With damaged heads a third file, the lost head, comes first. The next start took that for an earlier restore's.

**Fix.** The first file names a head that the start did not go on from, until the second has been replaced. No start takes that head up. A lost head that is the shadow's own, kept for the same height, is no earlier restore's.

**Not chosen.** Writing the head first. A crash between the two would then lose whom the lost head had revoked.

**Cost.** 32 bytes.

**Test.** `TestNoCrashAfterARestoreBringsBackTheLostHead` crashes at each call on the shadow, after two kinds of restore. Script: `machines/kill-after-a-restore-revives-dead-branch`, also with `revoke` and `damaged`.
