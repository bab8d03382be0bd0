# 5.43: a restored signer's next discard brought back the approvals that it had taken back (partly open)

**Found by** independent testing of restores, by a model. 0.7.0 has it too.

**Showed as** machines that were revoked for good with an approval which every signer had heard taken back.

**Cause.** A signer sent its retractions as one list, which replaced any older one. A list that was made from an old disk lacked entries, and the clock put it on top.

**Fix.** Each discard is also signed by itself, and signers merge these. Approving again signs the same discard as undone, so a signer cannot undo one that it has forgotten, and no clock orders the two.
The list stays for 0.7.0, and its signer puts back what it lacks. An approval counts only if neither has it as taken back. A signer also no longer approves unasked what it has taken back.

Stamping each entry with the time would have lost a discard that is made on a slow clock. Holding the list back until a quorum has answered would miss the one signer that had heard.

**Cost.** A new kind of mail and a new row, which 0.7.0 passes over. After a restore an approval may have to be given once more.

**Left.** A discard that was made under 0.7.0 is only in the list. A signer that runs 0.7.0 counts the approval until the restored one has mended its list.

**Tests.** `TestARestoredSignerRevivesNoApprovalThatItTookBack`, `TestOnlyItsSignerMakesOrUndoesADiscard` (a guard); `approvals/restored-signer-revives-discarded-approval`.
