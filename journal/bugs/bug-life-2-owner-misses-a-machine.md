# `revoke --owner` left one of the owner's machines in, if the signer was behind

**Found by:** life-2, in the testing of 0.10.0 on real processes.

**Showed as:** Exit 0, with a note on standard error.

**Cause:** The list was made on the old head, and only its identities were looked up again.

**Fix:** A list from an unconfirmed head is made again after the act, and the command exits with 5 if it has grown. A list from a confirmed head is not, or a busy depot could never be suspended.

**Test:** `revocations/revoke-by-owner-misses-a-machine`.
