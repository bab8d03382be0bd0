# repeal-2: a fully approved retirement vanished

**Found by.** The report repeal-2. The fix for [tally-4](bug-tally-4-void-removal-revokes.md) caused it.

**Showed as.** In an outage, a retirement that revoked a machine got all its approvals, and then so did another change. Only the later change was sealed, and the signer stayed current with no alarm.

**Cause.** The retirement waited for a quorum before it went out as a denial, and the other change did not wait. Signers renew only removals that are out as denials.

**Fix.** That wait is removed.

**Not tried.** Renewing a retirement that never went out, which would be a new unasked approval.

**Cost.** tally-4 is open again. It takes two rival removals and a signer that is cut off, where this took one outage.

**Test.** `TestARetirementThatIsApprovedInAnOutageOutlastsALaterChange`, `approvals/approved-retirement-is-dropped`.
