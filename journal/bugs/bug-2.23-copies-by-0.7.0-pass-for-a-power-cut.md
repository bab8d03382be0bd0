# 2.23: directories that 0.7.0 last ran in were not known for copies (partly open)

**Found by** independent testing of restores, by a model.

**Showed as** a revoked machine that was trusted again, after every server was put back from a copy made before the upgrade. The one machine with the later head was off.

**Cause.** A copy is told by a time of birth that releases up to 0.7.0 do not record.

**Fix.** A signer whose store has noted no birth looks for two signs before it opens that store:

| Sign | Shows |
|---|---|
| The newest file of options, which each opening writes anew, was born after its last change. | a copy that keeps its dates (`cp -a`, `rsync -a`, `tar`), also into a store that is still there |
| The store's lock file was born after the last arrival of a vouch that the store has noted. | any copy into a new folder, `cp -r` too |

It then counts as restored, and notes that in `held-a-log`: it waits for every machine, `status` says so, and `recover` ends the wait.

**Wrong guesses.** A plain copy was first held to have the same files as a store that is upgraded in place. That overlooked the times in its rows.
The dates of `held-a-log` would not do: 0.7.0 writes it once, so a directory that was moved long ago would pass for a copy.

**Cost.** Servers that are upgraded all at once need every machine on, or `recover`, if they were moved to new hosts and no machine has joined since. Any other upgrade only opens the store once more, to read.

**Left.** A copy with new dates that is written over the store's files, or that has never noted a vouch, shows neither sign.

**Tests.** `TestAnOlderReleasesStoreCountsAsRestoredIfItWasCopiedSinceItLastRan`. Script: `upgrades/copies-from-0.7.0-pass-for-a-power-cut`. The scripts that unpack a network of 0.5.0 stand for an upgrade in place, and now leave both signs out.
