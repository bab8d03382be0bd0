# A held change undid a later "That is so already"

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** `signer votes s4 1` exited with 0, and an approved change that waited for s4 then gave it 9 votes.

**Cause.** The edit was compared with the head alone.

**Fix.** It is also tried on each change that the signer holds with all its approvals, and refused if one would undo it. A signer that has not heard of the last approval still answers as before.

**Test.** `TestAnEditIsNotSoAlreadyWhileAnApprovedChangeWouldUndoIt` and `approvals/held-change-undoes-a-later-so-already`.
