# 8.41: after a restore with a damaged tail of `heads`, a member is taken for revoked

**Found by** independent testing of restores, by a model. The fix of [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md) made it.

**Showed as** a restored machine that refused the new holder of a slot as "revoked, left or never admitted", until the log passed the lost height.

**Cause.** The start listed the slots whose machine differs between the readable head and the lost one, and applied that to every machine admitted up to the backup. With a damaged tail the readable head is below the backup, and a slot may have changed hands between the two.

**Fix.** A slot that has another machine ends only those admitted by the readable head. A vacant or denied one still ends all up to the backup, and the lost head itself judges the rest.

**Cost.** None.

**Tests.** `TestARestoreWithADamagedTailShutsOutWhoHasGoneAndNotItsSlotsHeir`. Script: `machines/restore-with-damaged-tail-refuses-a-member`, also with `alone`.
