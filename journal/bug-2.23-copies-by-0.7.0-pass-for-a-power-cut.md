# 2.23: directories that 0.7.0 last ran in are not known for copies

**Found by** independent testing of restores, by a model.

**Showed as** a revoked machine that was trusted again, after every server was put back from a copy made before the upgrade. The one machine with the later head was off.

**Cause.** A copy is told by a time of birth that 0.7.0 does not record.

**Not fixed.** After a plain `cp`, these runs have the same files:

- **A.** The servers of 0.7.0 stop, and are upgraded. They should seal once a few depots have answered.
- **B.** Their files are copied, they seal more, and the copies are put back. They must wait for every machine.

A copy that keeps its dates could be told, since its files are born after their last change. That was not built: every upgrade that moves the servers to new hosts would then need all machines on, or `recover`.
Use `backup` and `restore` before an upgrade.

**Test.** `restores/copies-from-0.7.0-pass-for-a-power-cut` is an expected failure.
