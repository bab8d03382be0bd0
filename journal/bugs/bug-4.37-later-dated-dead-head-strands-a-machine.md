# 4.37: a lost block that is dated ahead keeps a machine from the live log (open)

**Found by** independent testing of the fix of [4.32](bug-4.32-read-only-disk-revives-a-dead-branch.md), which brought it, by a model. 0.7.0 does not have it.

**Showed as** a machine that stayed on its dead head, answered a revoked machine and refused a newcomer, in reach of every replica. It takes a lost block, and most signers' clocks wrong before or after the restore.

**Cause.** Of two rival heads the later date was taken for the live log's, whenever the other lacked any update, even an admission.

**Tried and undone.** Dates decided only where the jump would take back a revocation or a withdrawal. That mended the script. But independent testing of it, by a model, showed healthy machines jumping to a dead branch again, with every clock right, as in 0.7.0.
They locked out a newcomer and let in a replaced key: rotations have no sequence, and only the admissions had been protecting them.

**Why it is open.** The machine sees what a healthy one sees when an old, higher branch turns up, and that one must not jump. That case needs no wrong clock and moves many machines, so the rule stays.
Its own clock could tell a lost block that is dated ahead, though not a live log that is dated behind. That was not tried.

**Noticed.** That attempt's unit test at first failed with and without it, since its live log had admitted nobody: no machine jumps to a roster with fewer slots than its own. So a machine on a dead branch that admitted more also stays there, until the live roster is as large.
That is older than this rule and is not mended; pages still bring it revocations and newcomers.

**Tests.** `forks/later-dated-dead-head-strands-a-machine` is an expected failure. The attempt's own unit test went with it, and so did a variant of the script that lost a revocation too. `TestAMachineJumpsToNoOlderBranchThatLacksItsNewcomer` and `forks/dead-branch-takes-back-the-live-log` fail with the attempt.
