# A sheet's garbled owner was logged in silence

**Found by** testing the operator's tools, on real processes.

**How it showed.** `revoke --owner José` succeeded, and left a laptop in.

**Cause.** The check of an owner took the replacement character, and the comparison counted invisible marks.

**Fix.** The first is refused, and the second are ignored, also in owners that are logged already.

**Test.** `TestAnOwnerIsNeverLoggedInAFormThatNobodyCanType`, and `tokens/sheet-garbles-an-owner`.
