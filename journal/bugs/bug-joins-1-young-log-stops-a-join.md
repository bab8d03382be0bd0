# Two changes of the authority in a young log stopped the next joins

**Found by** paths-1, and traced by joins-1.

**How it showed.** A new machine refused every source: "the head does not descend from the one that this machine has pinned".

**Cause.** In a log of up to eight blocks an empty machine was answered with blocks. Their manifest ends with the first epoch, which is below the token's pin. The machine refused that head, and asked for the same again.

**Fix.** An empty machine is offered no manifest of blocks, and gets checkpoints. A machine whose pin refuses some blocks asks that source for checkpoints, which covers older sources.
The same mistake was in the replay of large blocks: one that followed unknown rules never led to checkpoints. Both kinds of replay now fail in one place.

**Cost.** Such a machine jumps where it replayed up to eight blocks, as it does in any longer log.

**Tests.** `TestAnEmptyMachineReachesItsPinInAYoungLog`, `joins/young-log-with-two-changes-stops-join` and `joins/join-after-relay-add-refuses-head`.
