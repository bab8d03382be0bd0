# A released signer could still revoke alone

**Found by.** Reading the code, as lead 2 of the servers report.

**Showed as.** In a unit test, the log took a numbered revocation from a signer that approvers had released. The signer's own program sends none, so only a thief would.

**Cause.** Only a sealed denial was checked against the release.

**Fix.** No leader proposes such an update and no signer votes for it, whether the release is sealed or not. Replay does not check that, so old blocks stand.

**Wrong guesses.** None.

**Cost.** None.

**Test.** `TestAReleasedSignerRevokesNothingAloneByANumberedUpdate`.
