# 5.57: a machine that has lost its journal takes a replaced secret

**Found by** independent testing of the fix for [5.48](bug-5.48-lost-heads-accept-replaced-secret.md), by a model.

**Showed as** `disablement check` and `disable` that took a replaced secret, and called the current one wrong. The disk was full at the replacement, `journal` was then lost, and the host rebooted cut off.

**Cause.** Only the journal had the newer authority. The machine knew that it had lost that, and passed no traffic, but judged secrets all the same.

**Fix.** It counts as behind while its head is below the height in the journal's note. If the note is lost too, or says that it is not complete, it does so for as long as it waits for a source.

**Wrong guess.** That the note's height was enough. The script fills the disk before the first note is written, and still failed.

**Cost.** A secret must be given on another node meanwhile.

**What is left.** With no note, a source that has missed the replacement too ends the wait, as in [KS8](bug-KS3-KS5-KS8-a-restart-forgets-whom-it-shut-out.md).

**Tests.** `TestAMachineThatHasLostItsJournalAnswersForNoSecret`. Script: `machines/lost-journal-accepts-replaced-secret`, also with `noted`.
