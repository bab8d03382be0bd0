# 4.37: a lost block that is dated ahead keeps a machine from the live log (partly open)

**Found by** independent testing of the fix of [4.32](bug-4.32-read-only-disk-revives-a-dead-branch.md), which brought it, by a model. 0.7.0 does not have it.

**Showed as** a machine that stayed on its dead head, answered a revoked machine and refused a newcomer, in reach of every replica. It takes a lost block, and most signers' clocks wrong before or after the restore.

**Cause.** Of two rival heads the later date was taken for the live log's, whenever the other lacked any update, even an admission.

**Fix.** Dates decide only where the jump would take back a revocation or a withdrawal.

**What is left.** If the lost blocks have one of those, the machine waits until the live log passes their date, with the fork alarm. It sees what a healthy machine sees when an old, higher branch turns up, and that one must not jump.
The rule stays, since that case needs no wrong clock.

**Noticed.** The unit test as first written failed with and without the fix: its live log had admitted nobody, and no machine jumps to a roster with fewer slots than its own. So a machine on a dead branch that admitted more also stays there, until the live roster is as large.
That is older than this rule and is not mended; pages still bring it revocations and newcomers. The test now admits two machines on the live log, and fails only without the fix.
The script's `revocation` case at first switched a machine off before the backup, for which the copied servers rightly waited.

**Tests.** `TestALostAdmissionThatIsDatedAheadKeepsNoMachineFromTheLog`; `machines/later-dated-dead-head-strands-a-machine`, which with `revocation` is an expected failure.
