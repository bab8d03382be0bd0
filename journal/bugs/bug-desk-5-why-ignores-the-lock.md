# With the lock off, `why` and `show` called a machine refused that was let in

**Found by:** desk-5.

**Showed as:** `why` exited with 3 for a machine that a stolen signer's removal had cut off, while that machine talked.

**Cause:** `why`, `show` and `fleet` each turned a state into a verdict, and only `fleet` knew of the lock.

**Fix:** All three ask `control.Machine.Passage`.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestPassageAgreesWithTheGate`, `TestOnlyMachinesThatRefuseEachOtherAreCalledRefused`.
