# `tag` refused an `unknown` machine

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** It exited with 2, and named a flag that it does not have.

**Cause:** The plan checked the depot of a machine that did not move, under its stand-in's made-up name.

**Fix:** Only a new depot is checked.

**Cost:** None.

**Test:** `recovery/unknown-machine-cannot-lose-a-tag`.
