# The repeat of a `revoke` that timed out revoked the next holder of a leaver's name

**Found by:** doubts-11, in the testing of 0.10.0 on real processes.

**Showed as:** With the replicas down the first command exited with 5, and left nothing to guard the name.

**Cause:** The command returned before it logged its request, since it could not confirm its head.

**Fix:** It hands the request for the leavers to the signer first, which keeps trying. A restart of that signer before the replicas return still loses it.

**Test:** `revocations/late-repeat-revokes-a-leavers-successor`.
