# A machine that the thief resumed during its removal stayed in

**Found by:** the report `core`, on real processes.

**Showed as:** A laptop was suspended and resumed with the stolen key after the removal was proposed. It was trusted afterwards.

**Cause:** The list of resumed machines was made once, with the proposal. A second pass after the seal took only machines with a limit of idleness.

**Fix:** After the seal every signer traces the key again, and a quorum votes to suspend what is left. See [What a thief leaves](../what-a-thief-leaves.md).

**Cost:** Such a machine talks until that vote is sealed, usually in the next block.

**Test:** `TestAfterARemovalNoMachineHasMoreAccessThanWithoutTheThief`, and `trust/thiefs-resumption-outlives-its-removal`.
