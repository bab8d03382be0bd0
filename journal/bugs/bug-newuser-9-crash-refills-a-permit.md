# A crash in an outage gave a permit its revocations again

**Found by:** newuser-9.

**Showed as:** A permit for one machine a day revoked two, and the log never named it for the first.

**Cause:** A denial leaves before its note is durable, and notes were the only count. The retry's note was then over the limit.

**Fix:** A revocation of the signer's own for which it has neither a note nor the memory of an empty motive counts against each of its permits. A denial that has yet to come back to the signer cannot be counted.

**Wrong guesses:** Waiting for the disk would stop the API from revoking while that hangs.

**Cost:** It caused [reask-5](bug-reask-5-permit-is-charged-for-others.md). A permit's first revocation after a start reads the former machines once.

**Test:** `TestARevocationWhoseNoteACrashLostCountsAgainstThePermit`.
