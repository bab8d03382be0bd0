# retell-2: after an upgrade, a revocation was put down to a discarded proposal

**Found by:** trying the fixes on real processes. The fix of reask-11 caused it.

**Showed as:** Under 0.9.0 one proposal and a larger one were discarded. The first list was then proposed again with the second's motive, and approved. After the upgrade `show` gave the first motive.

**Cause:** 0.9.0 wrote no note if its last word was the same. Only the discarded proposal's note had the batch's list, and it hid the later note.

**Fix:** A note hides no later one if its signer has since discarded that batch, or the batch that the note names, before the revocation. No format changed.

**Wrong guesses:** None.

**Cost:** A reader goes through the records between the note and the revocation.
If 0.9.0 repeated a proposal that was still open, with the motive of another, the log has no trace of the repeat. That log is reask-11's, and gives the proposal's first motive.

**Tests:** `TestADiscardedProposalsNoteHidesNoLaterOne` and `upgrades/upgrade-blames-a-discarded-proposal`. `TestAProposalThatIsMadeAgainKeepsItsMotive` guards against a side effect.
