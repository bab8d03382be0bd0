# 4.37: a lost block that is dated ahead keeps a machine from the live log (partly open)

**Found by** independent testing of the fix of [4.32](bug-4.32-read-only-disk-revives-a-dead-branch.md), which brought it, by a model. 0.7.0 does not have it.

**Showed as** a machine that stayed on its dead head, answered a revoked machine and refused a newcomer, in reach of every replica. It takes a lost block, and most signers' clocks wrong before or after the restore.

**Cause.** Of two rival heads the later date was taken for the live log's, whenever the other lacked any update, even an admission.

**Fix.** Dates decide only where the jump would take back a revocation or a withdrawal.

**What is left.** If the lost blocks have one of those, the machine waits until the live log passes their date, with the fork alarm. It sees what a healthy machine sees when an old, higher branch turns up, and that one must not jump.
The rule stays, since that case needs no wrong clock.

**Tests.** `TestALostAdmissionThatIsDatedAheadKeepsNoMachineFromTheLog`; `machines/later-dated-dead-head-strands-a-machine`, which with `revocation` is an expected failure.
