# 1.12 A signer that was added later counted a discarded approval

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** It approved the file, and machines were revoked on one real approval.

**Cause.** Lists of retractions were exchanged when a link opened, which for a new signer is before its mail is read. Later they were sent only for proposals that one of the two held.

**Fix.** Signers name the lists in their holdings, and send each other those that are missing. `proposal discard` of a file also takes back an approval that is only there. Cost: a signer of 0.7.0 names none, so it is sent the lists every 10 s.

**Tests.** `TestASignerThatIsAddedLaterCountsNoDiscardedApproval`, `TestASignerDiscardsAnApprovalThatItGaveOnlyInAFile`. From outside: `discard-unknown-to-added-signer`.
