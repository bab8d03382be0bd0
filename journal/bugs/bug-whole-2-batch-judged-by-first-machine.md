# A batch's effect was that of its first machine

**Found by:** whole-2, desk-6 and desk-10.

**Showed as:** A batch was called `sealed` when only its first machine was. It had no effect if that machine was cut off, or if its file could not be read.

**Cause:** `revokeAlone` looked at one machine, and `Describe` read denials only for a trusted machine. Errors of the file returned before the workflow began.

**Fix:** The effect is that of the least advanced machine. Any denied machine is `blocked`. A bad file gives the effect `none`.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestABatchHasTheEffectOfItsLeastAdvancedMachine`, `TestAMachineThatIsCutOffAndDeniedIsBlocked`, `TestARevocationOfAFileThatCannotBeReadHasNoEffect`.
