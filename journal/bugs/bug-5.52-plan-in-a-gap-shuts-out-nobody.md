# 5.52: while blocks were lost, a removal said that it shut out nobody, and shut out good machines

**Found by** independent testing of recoveries, by a model. 0.7.0 has it too.

**Showed as** a plan with "shuts out 0" for `revoke-keys --cut-off TIME` under the gap alarm. Its approval cut off two machines that had joined before that time.

**Cause.** A time was placed in the signer's own log, which ended at the backup, and the plan counted from that log's directory.

**Fix.** A signer that knows of later sealed blocks, or still waits after a restore, places no cut-off above its own head, by time or by height, and exits with 5. A removal at its own height still acts at once. The plan of a signer that has not caught up says that its counts leave out the blocks that it lacks, and why it may.
Cost: under the gap alarm the operator must recover first, or choose the height. One that is cut off and was up to date gives no warning, since a removal must work in an outage; an approver that has the blocks counts rightly.

**The first fix** acted only once a later seal had been shown. Independent testing of it, by a model, gave the command before any machine had answered.

**Tests.** `TestAStolenSignersCutOffIsNotGuessedWhileBlocksAreLost`, `recovery/plan-in-a-gap-shuts-out-nobody`, `recovery/plan-before-machines-answer-shuts-out-nobody`.
