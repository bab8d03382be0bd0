# An open proposal was shown without its reason

**Found by:** reask-12.

**Showed as:** `proposal show` gave no reason once the proposal's first machine had been revoked alone.

**Cause:** The reason was read from the first machine's notes, where the lone revocation had the last word.

**Fix:** It is read from the first machine that is still in.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestAProposalKeepsItsReasonOnceItsFirstMachineIsRevokedAlone`.
