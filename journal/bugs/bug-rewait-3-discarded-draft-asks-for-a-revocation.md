# rewait-3: a discarded draft made `revoke-keys` ask for a revocation

**Found by.** Testing of the latest fixes, on real processes.

**Showed as.** A removal without `--keep` was discarded, and one with it was sealed. Repeating the first command exited with 3, and asked to revoke the kept machine.

**Cause.** `disputed` fell back on any settled proposal, however few approvals it had.

**Fix.** The fallback is gone. Only a removal that the signer knows to be approved counts.

**Wrong guesses.** None.

**Cost.** If two removals have the same cut-off, a signer that never heard the stricter one's last approval answers its repeat with 0. The signer that holds all the approvals still refuses, and raises the alarm.

**Tests.** `TestADraftThatWasNeverApprovedAsksForNoRevocation` and `approvals/discarded-draft-asks-for-a-revocation`.
