# 4.34: a crash just after a restore revived the dead head

**Found by** reading the fix for [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md), by a model. It has been shown only in a Go test, since the window is two writes to memory.

**Showed as** a restored machine that was back at its lost head, after a crash in its first 20 ms or so.

**Cause.** The shadow is two files. The first was written with the restored disk's height while the second still had the lost head, and the next start saw no restore in that.

**Fix.** The first file names a head that the start did not go on from, until the second has been replaced. No start takes that head up.

**Not chosen.** Writing the head first. A crash between the two would then lose whom the lost head had revoked.

**Cost.** 32 bytes.

**Test.** `TestNoCrashAfterARestoreBringsBackTheLostHead` crashes at each call on the shadow, after three kinds of restore.
