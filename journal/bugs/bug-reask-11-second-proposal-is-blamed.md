# reask-11: a revocation was put down to another proposal

**Found by:** trying the fixes on real processes.

**Showed as:** One signer proposed a machine's revocation twice. The first proposal was approved, and `show` gave the second one's actor and reason.

**Cause:** A note does not name its proposal, and readers took a signer's last note about the machine.

**Fix:** A proposal's note now names its whole batch, and readers match a note to a batch by that list. Before a signer speaks of machines that another open proposal names, it gives that proposal a note of its own if it has none, even a blank one.
No format changed. A batch that no note fits, as in some older logs, is read as before.

**Wrong guesses:** Having the signer repeat the winning motive at the seal was not built: the answer would be wrong for as long as that signer was down.

**Cost:** For a machine with several notes, a server reads their blocks once and keeps their lists in memory. Servers of 0.9.0 still show the last note.
If the other proposal's note is sealed after the revocation, has the same permit and contradicts nothing, it reads as a repeat that fills in a missing reason or actor.

**Tests:** `TestEachOfTwoOpenProposalsKeepsItsOwnMotive`, `TestAProposalKeepsItsMotiveOnceItHasShrunkToAnother`, and `reasons/discarded-second-proposal-is-blamed`.
