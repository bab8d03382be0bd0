# census-6: a released command became an approval

**Found by.** The report census.

**Showed as.** `revoke` waited on two signers during an outage, and both signers were released. When the replicas returned, each command proposed the revocation, and the two approvals sealed it.

**Cause.** A waiting command was told of the release by the error for a spent budget, on which the command line and the API ask for approvals.

**Fix.** A command that a release has followed ends with an error of its own, and exits with 3.

**Wrong guesses.** None.

**Cost.** None.

**Tests.** `TestAReturningSignerDoesNotRenewADenialThatWasReleased` and `TestNoClockMakesAReleasedRevocationSeemLater` now want that error. `revocations/waiting-commands-revoke-a-released-machine`.
