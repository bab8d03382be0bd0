# A name with a separate accent led to its twin

**Found by:** desk-13 and suspects-9.

**Showed as:** `revoke NAME` revoked the machine with the composed spelling, and `depot close` missed a depot.

**Cause:** Commands composed their arguments, and signers admitted either spelling.

**Fix:** A first admission takes only composed names and depots. For those already stored, `revoke` and `show` look up both spellings, as they did for a CSV file, and refuse if those are two machines. Commands that take a depot or a filter use the given spelling if a machine has it.

**Wrong guesses:** None.

**Cost:** A client other than meshlock must compose names.

**Test:** `TestAnArgumentMeansTheSpellingThatIsStoredAndNeverItsTwin`, `TestADepotIsClosedInTheSpellingThatTheLogHas`, `TestNewNamesAreNotPaddedAndStoredOnesStayValid`.
