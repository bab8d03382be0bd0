# A rename kept a thief's tag through the removal

**Found by:** the report `doubts`, on real processes.

**Showed as:** A kiosk kept `admin`, which the stolen key had given it, because a granter had renamed it.

**Cause:** A rename records its signer as the giver of all the machine's tags.

**Fix:** The trace follows each tag of the thief through renames and moves. The plan names it, and signers vote to take it off after the seal. See [What a thief leaves](../what-a-thief-leaves.md).

**Cost:** The tag works until that vote is sealed.

**Test:** `TestAfterARemovalNoMachineHasMoreAccessThanWithoutTheThief`, `TestARenamedMachineLosesOnlyTheTagsThatTheThiefGave`, and `trust/rename-keeps-a-thiefs-tag`.
