# 5.62 A `revoke` that timed out drops its closure if a machine joins (open)

**Found by** independent testing of the fix of 5.58, by a model. 0.7.0 has it too.

**Shows as** a token that still admits. `revoke`, whose plan named the depot, exited with 5 on a signer that was cut off. A machine joined the depot, the revocation was sealed, and a repeat exited with 0.

**Cause.** Only the command holds to its plan. The signer closes a depot that the seal empties, and the repeat's plan no longer names it.

**Tried.** The signer closed every planned depot at the seal, whoever had joined. The script then passed. But a signer that was merely behind closed a depot that had grown, with no command there to say so, which `TestASignerThatIsBehindLeavesADepotThatHasGrown` forbids. A command that was still there called the depot empty, and no longer warned of the newcomer. That was undone.

**Meanwhile.** The command that exits with 5 names the depots, says that their tokens may work even after a repeat, and gives `token withdraw --depot`. That is no fix.

**Tests.** `record/timed-out-revoke-drops-its-closure`, expected to fail. `TestARevocationWithdrawsTheTokensThatItsPlanNamed` has the message.
