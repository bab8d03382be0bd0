# resign-6: a retried `revoke` outlasted a release

**Found by.** The report resign-6.

**Showed as.** A mistaken `revoke` was retried on a cut-off signer after its release. A second release said "That is so already". After a refill and the signer's return, the machine was revoked.

**Cause.** A retry counted as a new command, and any command after the release went on. But a release lasts until the next change, and a signer that is not behind refuses to revoke until then.

**Fix.** A command keeps the time at which it was first given. It goes on only if both the release and the change that ended it were sealed by then.

**Wrong guesses.** Keeping the first time is not enough: the first command may itself come between the two releases.

**Cost.** Such a revocation raises `lapsed`, and must be repeated.

**Test.** `TestARevocationFromBeforeTheRefillStaysReleased`, `revocations/second-release-does-not-stop-a-revocation`.
