# Restoring a signer erased a revocation's actor

**Found by.** The report dayone.

**Showed as.** A backup held a note that waited for the switch of rules. A repeat later added the actor. The restored signer logged the old note again, as its last word.

**Cause.** A held note was compared only with the signer's last sealed note.

**Fix.** Any equal note above the draft's height counts. When a draft finishes, the drafts that follow it take on its height.

**Wrong guesses.** Accepting any equal note is not enough: of the held reasons A, B and A, the last would be dropped.

**Cost.** One more row is written for a note that waits behind another. Drafts of 0.9.0 have no height, and are compared as before.

**Tests.** `TestARestoredSignerDoesNotLogItsHeldNotesAgain` and `dayone/restored-signer-erases-a-logged-actor`.
