# A first `depot close` put its reason on earlier revocations

**Found by.** The report dayone.

**Showed as.** After `token withdraw --depot`, a machine was revoked without a reason. A later `depot close` signed its own reason and actor as the cause.

**Cause.** The command takes every machine that was revoked since the depot's first withdrawal for the work of an interrupted closure, and the signer treated that as a repeat of the revocation.

**Fix.** Those machines go to `NoteLost`. It only makes up for a note of the last day whose request has left no trace.

**Wrong guesses.** The fix for [a lost reason](bug-lead-depot-close-loses-its-reason.md) took a reason that was left out for one that a crash had lost.

**Cost.** A repeated `depot close` no longer adds a reason that the first run left out. It says so, and `revoke` does add it. A signer that did not make the revocation still logs a later request, which is never shown as the cause.

**Tests.** `TestAClosureMakesUpOnlyForNotesThatWereLost`, `close_again_with_a_reason.txtar` and `reasons/depot-close-takes-the-blame-for-a-revocation`.
