# suspects-6: a signer approved again what it had discarded

**Found by.** The report suspects-6.

**Showed as.** A signer that was cut off completed a removal whose first approval was discarded, two epochs earlier. The first approver renewed it unasked, and a depot was shut out.

**Cause.** Renewal went by the signer's signature in the denial. A removal was also exempt from discards for ever, though the log takes it for one epoch only.

**Fix.** The exemption ends with the removal's epoch, so such a denial is void, as [a release is](bug-servers-1-discarded-approval-completes-release.md). No signer renews a denial from which it has withdrawn, or a proposal that it has discarded. A stolen signer's removal that is out on a discarded approval holds other changes back, so it is still sealed.

**Wrong guesses.** Stopping the renewal alone would have left the depot shut out: machines enforce the old denial for as long as its approvers are current.

**Cost.** The signer that sent the void removal raises `lapsed` for a day. A retirement that is out on a discarded approval lapses if another change is sealed first.

**Test.** `TestARemovalThatWasDiscardedAndVoidedIsNeitherEnforcedNorRenewed`, `TestARemovalThatIsOutStandsThoughAnApprovalWasDiscarded`, `approvals/signer-approves-again-what-it-discarded`.
