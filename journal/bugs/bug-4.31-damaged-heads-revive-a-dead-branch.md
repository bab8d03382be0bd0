# 4.31: one damaged `heads` in a restored fleet revives the dead branch

**Found by** independent testing of recent fixes, by a model. The fix of [4.26](bug-4.26-damaged-heads-discard-the-shadow.md) made it.

**Showed as** servers that stopped sealing, and a revoked machine that got back in, after a whole fleet was restored with no reboot and one machine's copy of `heads` was bad.

**Cause.** A start with damaged heads always went on from its shadow. Damage does not exclude a restore.

**The rule.** A start goes on from the shadow's head only if the disk shows the height that the shadow saw it store.

**Fix.** Where `heads` is damaged, `height` shows that. If it is lower, the disk has gone back: the shadow's head is kept as a lost head, and refuses each machine that was admitted by that height and is gone there.
If `height` is lost too, or an earlier lost head is still kept, the machine passes no traffic until another node gives it a head as high as the shadow's.

**Cost.** A machine that loses both files no longer mends itself alone. If the servers were restored too, it waits until their log passes that height, or its host restarts.

**Tests.** `TestARestoredMachineWithDamagedHeadsNeverPutsTheLostHeadForward`. The case without both files in `TestAMachineWithDamagedHeadsAndAShadowGoesOnAndMendsItsDisk` demanded this bug, and now demands the wait.
Script: `recovery/restored-fleet-with-damaged-heads-stops`, also with `lost`, `late`, `late revoke` and `late past lost`.
