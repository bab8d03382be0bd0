# A repeated `revoke --reason` dropped the reason

**Found by:** api-5.

**Showed as:** The repeat exited with 0 and logged nothing, if the first run had an actor or a permit.

**Cause:** A late note was written only if the whole earlier motive was empty.

**Fix:** See [the rule](bug-api-3-discarded-request-is-blamed.md). A repeat fills in each field that was empty, and keeps the others, including the permit. That note does not count against the permit on a later day.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestARepeatFillsInWhatWasLeftOutAndChargesNoPermit`.
