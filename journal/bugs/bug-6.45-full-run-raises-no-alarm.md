# 6.45: a full /run costs an agent its shadow, with no alarm

**Found by** a review of restarts on faulty disks, and shown on real processes, by a model.

**Showed as** a healthy status on a machine whose next start would have gone by its disk alone.

**Cause.** The shadow has a writer of its own, and nothing read its error.

**Fix.** That error raises the disk alarm, in `status` and in `fleet`. The shadow is written again once there is room, as before. It costs nothing.

**Tests.** `TestAShadowThatCannotBeKeptIsReported`. Script: `machines/full-run-raises-no-alarm`.
