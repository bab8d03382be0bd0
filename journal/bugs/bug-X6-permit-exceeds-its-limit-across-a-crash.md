# A permit exceeded its daily limit across a crash

**Found by:** The record's check of the API's limits, in the work that did not land. Its test showed the bug here, and newuser-2 did on real processes.

**Showed as:** A permit for 20 machines a day got tokens for 30.

**Cause:** A record that the signer had sent before a crash was sealed after the restarted signer had allowed the next request. The outbox numbered that request again without judging it again. Two permits could get one label in the same way.

**Fix:** When the log shows a record that the outbox has forgotten, the waiting records that compete with it are taken back and judged again.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestATokenFromBeforeACrashCountsAgainstItsPermit`.
