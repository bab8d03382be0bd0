# Before the switch, a reason stopped a revocation and a leaver got no note

**Found by:** tools-4 and tools-11.

**Showed as:** In mid-upgrade `revoke --reason` exited with 5 and blocked nothing. A `revoke` of a machine that had left was forgotten, so its repeat revoked the replacement.

**Cause:** Notes need version 3 of the rules, and the signer checked that before it signed the denial. A note without a reason was also dropped at any restart, and only sealed notes protected a name.

**Fix:** The signer stores its notes until the log can take them, and the revocation does not wait. A restart keeps the first note about a leaver. Looking a name up also reads the notes that are not sealed.

**Wrong guesses:** None.

**Cost:** Until the switch such a note is only on its signer's disk, so a repeat on another signer does not see it.

**Test:** `TestBeforeTheSwitchARevocationActsAtOnceAndItsNoteWaits`, `TestALeaverIsAPredecessorBeforeItsNoteIsSealed`.
