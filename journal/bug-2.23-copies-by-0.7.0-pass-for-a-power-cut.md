# 2.23: directories that 0.7.0 last ran in were not known for copies

**Found by** independent testing of restores, by a model.

**Showed as** a revoked machine that was trusted again, after every server was put back from a copy made before the upgrade. The one machine with the later head was off.

**Cause.** A copy is told by a time of birth that releases up to 0.7.0 do not record.

**Fix.** A copy that keeps its dates (`cp -a`, `rsync -a`, `tar`) has files that were born after their last change. A signer whose store has noted no birth looks for that in the newest file of options, which each opening writes anew.
It then counts as restored: it waits for every machine, `status` says so, and `recover` ends the wait. It notes that in `held-a-log` before it opens the store.

`held-a-log` itself would not do. 0.7.0 writes it once, so a directory that was moved long ago would pass for a copy at an upgrade in place.

**Cost.** Servers that are moved to new hosts and upgraded in one step, all at once, need every machine on or `recover`. Upgrading in place, or one at a time, costs nothing.

**Left.** A copy that takes new dates (`cp -r`) has files like those of a store that was written in place.

**Tests.** `TestAnOlderReleasesStoreCountsAsRestoredIfItWasCopiedSinceItLastRan`. Script: `restores/copies-from-0.7.0-pass-for-a-power-cut`. The scripts that unpack a network of 0.5.0 stand for an upgrade in place, and now drop its dates.
