# 4.33 Room set aside in `/run` crowded out the shadow

**Found by** independent testing of the fix of [8.36](bug-8.36-full-run-resets-connections.md), by a model.

**Showed as** a revoked peer that was answered after a restart on a read-only disk, with 900 KiB free in `/run`.

**Cause, by reading.** The records of connections took all the room before the shadow was written.

**Fix.** That fix was undone, since a reset connection is the lesser harm. It was never released.

**Test.** `machines/reserve-in-run-crowds-out-the-shadow`.
