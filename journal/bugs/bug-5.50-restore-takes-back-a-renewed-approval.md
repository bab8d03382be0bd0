# 5.50 A restore took back an approval that was given again

**Found by** independent testing of the fix of [5.43](bug-5.43-restored-signer-revives-an-approval.md), which brought it, by a model.

**Showed as** an approval that every signer dropped after a discard, a backup, a new approval and a restore.

**Cause.** `mendList` saw the old discard before the word that it was undone, and signed a newer list with it.

**Fix.** Only a list that was signed on an old disk can lack an entry. So a signer mends its list only in a run in which it has made or undone a discard, and a restore alone signs nothing.
A signer that hears that it has undone its own discard also fetches the proposal again.

Without `mendList`, signers of 0.7.0 would have 5.43 again. Letting undone discards outrank the list would count an approval that was taken back after a return to 0.7.0.

**Left.** A restored signer that makes or undoes a discard before it has heard from the others may have to approve once more, as before. That is [5.67](bug-5.67-discard-after-restore-takes-back-another.md). A restart before it heard left the list unmended, which was [5.65](bug-5.65-restarted-signer-leaves-its-list-short.md).

**Tests.** `TestARestoreAloneTakesNoApprovalBack`; `approvals/restore-takes-back-a-renewed-approval`.
