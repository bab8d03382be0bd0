# storm-1: a lost branch's removal undid later changes

**Found by.** The report storm-1.

**Showed as.** A machine brought back an approved removal from before a restore. The signers sealed it unasked, with that branch's whole authority, and a replaced secret switched the lock off.

**Cause.** A change replaces the whole authority, and its approvals name the one before only by the epoch's number. Signers submitted any removal whose epoch was the next.

**Fix.** A removal that a signer knows only as a denial is submitted as it is only if it changes nothing else in the current authority. Otherwise its approvers renew the hand-over alone, as they do for a removal of a past epoch.

**Wrong guesses.** None.

**Cost.** Such a removal is sealed only once enough of its approvers run. Machines enforce it meanwhile.

**Left.** The log's rules still take the lost change in that one epoch, so a hijacked coordinator could submit it. Binding approvals to the earlier authority's hash would change signed statements.

**Test.** `TestALostBranchsRemovalChangesNothingButItsSigner`, `forks/lost-removal-undoes-later-changes`.
