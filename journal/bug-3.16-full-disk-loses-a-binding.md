# 3.16: a forward's binding that a full disk could not store is lost at a restart

**Found by** independent testing of machines' disks, by a model.

**Showed as** a forward that followed its name to another machine.

**Cause.** The binding is a file that needs free space. It now raises an alarm, and is still only in memory.

**Not fixed.** There was no time.

**Test.** `e2e/outside/machines/full-disk-loses-forwards-binding` is an expected failure.
