# A thief's machine outlived the removal if it had been reinstated

**Found by:** the report `core`, on real processes.

**Showed as:** The plan said "shuts out 0", and the machine that the thief had admitted went on talking.

**Cause:** A reinstatement replaces the voucher, so the cut-off did not apply.

**Fix:** The removal suspends such a machine unless `--keep` names it, and `reinstate` refuses one that had gone again by then. See [What a thief leaves](../what-a-thief-leaves.md).

**Cost:** While agents of 0.9.1 are supported, the machine is revoked instead.

**Test:** `TestAfterARemovalNoMachineHasMoreAccessThanWithoutTheThief`, `TestAReinstatedMachineStaysOnlyIfTheRemovalKeepsIt`, `TestScripts/stolen_reinstated`, and `trust/thiefs-machine-reinstated-early-outlives-the-removal`.
