# 8.39 A signer that has just woken issues short or dead tokens (open)

**Found by** independent testing of the fix of [5.45](bug-5.45-fast-issuer-makes-a-lasting-token.md), which brought part of it, by a model.

**Showed as** tokens that were short, refused or already expired, just after a suspend.

**Cause, by reading.** Issuing accepts stale readings of the others' clocks, and now prefers them to the signer's own.

**Not fixed.** Nothing has been tried. The fix of 5.45 stays, since a token that lasts too long is worse.

**Test.** `machines/woken-signer-issues-a-short-token` is an expected failure.
