# 5.52: while blocks were lost, a removal said that it shut out nobody, and shut out good machines

**Found by** independent testing of recoveries, by a model. 0.7.0 has it too.

**Showed as** a plan with "shuts out 0" for `revoke-keys --cut-off TIME` under the gap alarm. Its approval cut off two machines that had joined before that time.

**Cause.** A time was placed in the signer's own log, which ended at the backup, and the plan counted from that log's directory.

**Fix.** A signer that knows of later sealed blocks places no cut-off above its own head, by time or by height, and exits with 5. A removal at its own height still acts at once. Every plan of a removal says which blocks its counts leave out.
Cost: under the gap alarm the operator must recover first, or choose the height. A signer that has not yet been shown a later head cannot tell.

**Tests.** `TestAStolenSignersCutOffIsNotGuessedWhileBlocksAreLost`, `restores/plan-in-a-gap-shuts-out-nobody`.
