# K10: an approval on an old disk was lost by a restart

**Found by.** The project's own record of discards.

**Showed as.** A signer was restored to before its own discard, approved again before it had caught up, and restarted. The approval then showed as discarded.

**Cause.** The old disk repeats the discarded signature, and the wish to approve again was only in memory.

**Fix.** The signer stores that wish with its time. After a restart it approves again only if the signers' stamps show that each of its discards of that proposal was sealed before then.

**Wrong guesses.** That this cannot be told from an image which was taken after the approval and put back after a later discard. The disk and the log are the same, but the stamps are not.

**Cost.** One row for each such approval, until the signer has caught up. If the stamps are lost, the discard stands as before.

**Test.** `TestAnApprovalThatIsGivenOnAnOldDiskOutlastsARestart`, `TestAnImageWithAnApprovalUndoesNoLaterDiscard`.
