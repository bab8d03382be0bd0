# After a recovery, an old head had a good machine suspended

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** A machine that was switched on had the signers suspend a reinstated laptop, with no fork.

**Cause:** Counts of suspensions were compared across admissions, though each admission counts from zero.

**Fix:** They are compared only within one admission.

**Cost:** None.

**Test:** `TestAnOldHeadsSuspensionIsNotThatOfALaterAdmission`, and `forks/old-head-suspends-a-reinstated-machine`.
