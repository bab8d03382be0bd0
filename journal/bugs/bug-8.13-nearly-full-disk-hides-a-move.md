# 8.13: on a nearly full disk, a machine that had rotated was not found after a move

**Found by** independent testing of machines' disks and clocks, by a model.

**Showed as** a member that nobody could call. Its disk had room for its keys and none for a new head, and it had changed its address twice.

**Cause.** One condition held back both the next rotation and the hints to its keepers until the last rotation was stored. Only the rotation needs the disk.

**Fix.** Hints go out whenever the machine passes traffic and is not where the roster says.

**Tests.** `TestAMachineWhoseLastRotationIsNotStoredIsFoundAfterItMoves`; `e2e/outside/machines/nearly-full-disk-hides-a-move`.
