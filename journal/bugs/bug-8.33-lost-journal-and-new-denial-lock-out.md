# 8.33: a machine that lost its journal stays out for a whole outage if one more revocation was made

**Found by** independent testing with a record of requests, by a model.

**Showed as** `catching-up` and no traffic, among neighbours that held all its former denials, for as long as the replicas were down. 0.7.0 does the same.

**Cause.** The wait ended when the digest of the open denials was the noted one. That of a larger set never is.

**Fix.** It also ends once others have supplied each of the copies that the start found, if those have the noted digest. That asks no less than before: a source that could end it so could also have sent just those.

**Left.** After a reboot the note has only 4 KiB of copies. With more than that, and a new denial, the machine still needs a replica, a new head or a beacon.

**Tests.** `TestAMachineThatHasItsLostDenialsAgainTalksThoughMoreHaveCome`. Script: `machines/lost-journal-and-new-denial-lock-out`.

**Found again** by independent testing of this fix, by a model: after a spell on a read-only disk the shadow has more denials than the note, so all the copies together never had the noted digest. The note's own copies are now tried too.
Test: `TestALostJournalIsRegainedThoughTheShadowHasMoreThanTheNote`. Script: `machines/lost-journal-with-newer-shadow-locks-out`.
