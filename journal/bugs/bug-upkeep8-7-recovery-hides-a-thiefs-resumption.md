# A recovery hid a thief's resumption from the removal's plan

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** The resumed machine stayed in, and the plan did not mention lost blocks.

**Cause:** `Ledger.Walk` stepped over a gap as if its blocks were empty.

**Fix:** `Walk` returns `ErrLost`. The plan names each machine that is in after a suspension, and whose resumption no block shows. Approvers decide, since suspending them all could hit every machine that was ever resumed.

**Cost:** None.

**Test:** `TestAResumptionInLostBlocksLeavesItsMachineInDoubt`, and `recovery/recovery-hides-a-thiefs-resumption`.
