# The API answered 403 to a revocation that it had carried out

**Found by:** api-1.

**Showed as:** Two machines were revoked, and the answer was 403, because a third had left.

**Cause:** The daily limit was checked again for the note about the leaver.

**Fix:** That note is never refused. If the permit does not cover it, it is logged without the permit's name and words, which still protects the next holder of the name.

**Wrong guesses:** None.

**Cost:** Beyond the limit, a machine that had already left gets no reason.

**Test:** `TestAPermitThatHasRevokedIsNotThenRefusedForAMachineThatHadLeft`.
