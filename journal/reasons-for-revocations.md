# A revocation's reason follows it as a note

**Problem.** An auditor could not learn why a machine was revoked, or for whom. A denial's bytes are fixed for agents of 0.8.0, and it must wait for nothing.
So the reason is a `Note`, which the signer sends in the same turn and keeps on its disk until it is saved. It costs every machine one more signature to check, so a revocation with no reason has none.

| Question | Options | Choice |
|---|---|---|
| Which note explains a revocation? | Any signer's, or only a deciding signer's | The latest by a signer that decided it. A thief cannot reword another signer's revocation. A request with no reason blanks the note of a discarded one. |
| What if a crash falls between the denial and the note? | Sync first, or let the repeat add it | The repeat adds it. So a caller can also add a reason to a bare revocation by the same signer, and answers give the note's own height. |
| Does the `revoke` event carry the reason? | Wait for it, or send two events | Two events. Otherwise an event would depend on when it was read. |
| How is a permit's daily count kept? | A local counter, the blocks' dates, or the signers' stamps | The notes are the count, and stamps say where the day begins. An old disk would reset a counter, and the coordinator's dates must decide nothing. |
| A late repeat hit the successor of a machine that had left. | Refuse the first run, or note it | Note it. A refusal would let one departed machine hold up a whole file, and a script would retry it anyway. |

The other options were reasoned about and not built.

**What went wrong.** The test that kills the signer under `curl` found a note sealed twice, which a simulated crash at 16 moments had missed.
A signer became ready with the very block that held its note, and numbered its waiting updates before it had taken out the sealed ones. It now takes them out first.
The simulation shows the bug once the signer stays down until the block is sealed (`TestANoteThatWasSealedWhileItsSignerWasDownIsNotSealedAgain`).
