# 4.26: damage to `heads` makes a start throw its shadow away

**Found by** independent testing of restarts on faulty disks, by a model. The fix of [8.22](bug-8.22-restored-fleet-waits-for-a-lost-height.md) made it.

**Showed as** a revoked peer that got back in, with no reboot and no restore, at a machine whose read-only disk was then damaged, or that had lost `heads` and `height`.

**Cause.** Any stored head below the shadow's was taken for a restore. What a start then keeps is the end of that head's machines, and the genesis has none.

**The rule.** Only a whole file of heads shows that a disk has gone back.

**Fix.** A start that finds it damaged or missing goes on from the shadow's head.

**Cost.** In a fleet that is restored on running hosts, a machine whose backup is damaged too keeps the lost head, as does any machine that was not restored.

**Tests.** `TestDamagedHeadsAreNotTakenForADiskThatHasGoneBack`. Script: `machines/damaged-heads-discard-the-shadow`, also with `lost`.

**Since narrowed.** That rule was wrong, since a restored disk can be damaged too: see [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md).
