# 6.22: one block's date made every rotation late

**Found by** independent testing of disks and clocks, by a model.

**Showed as** "rotation late" for keys that were seconds old, and a rotation of each within 15 minutes, after the leader's clock was ten days fast for one block.

**Cause.** A key's age was the head's date less that of its own block. Each is one replica's word.

**Fix.** The present is the latest beacon's time, or a date that the machine's own clock has also reached. A key takes that as its date if its block's is over an hour off, and a block's date sets the reported skew only if the beacons agree. No format changes.

Left: a machine that has had no beacon since its start takes its own block's date, so a slow leader can cost it one rotation.

**Tests.** `TestOneBlocksDateAgesNoKey`, `TestBeaconsAgeTheKeyOfAMachineWhoseClockStandsStill`; `machines/leaders-clock-rotates-the-fleet`.
