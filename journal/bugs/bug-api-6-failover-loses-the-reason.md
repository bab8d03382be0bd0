# After a failover the log had no permit, actor or reason

**Found by:** api-6.

**Showed as:** The first signer sent its denial and died with the note. The retry on a second signer got 200, and was not noted.

**Cause:** Only the signer that had revoked a machine could note it afterwards.

**Fix:** Another signer notes the request if the log has no motive for that revocation. It cannot tell a retry from an unrelated request, so `show` gives the note as a later request, and never as the cause. The note does not count against the permit's day.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestARetryOnAnotherSignerIsNotedOnceAndIsFree` and `TestARetryOnAnotherSignerIsShownAsLater`.
