# A permit was not charged for machines that it had proposed earlier

**Found by:** desk-2.

**Showed as:** It revoked twice its daily limit.

**Cause:** Notes are the count, and the signer wrote none if its last note had the same words.

**Fix:** A permit gets a note whenever its request signs a new denial or makes a new proposal.

**Wrong guesses:** None.

**Cost:** A machine that a permit proposes, and later revokes alone, has two notes.

**Test:** `TestAPermitIsChargedOnTheDayThatItActs`.
