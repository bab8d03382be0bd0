# 5.22: a proposer closed a depot that no plan had named

**Found by** independent testing of the fix for 5.20, by a model. The fix of 5.1 made it.

**Showed as** refused joins in a depot with all its machines in. Half were in one proposal, the rest in another with `--keep-tokens`, and the first proposer restarted.

**Cause.** A closing counted as gone every machine that was about to go, whenever it looked. 5.20 had mended that as a special case, for closings that were taken from the log.

**Fix.** One rule in its place: machines that are still in count as gone only in a depot that the command's plan named. A closing from the log has no plan.

**Tests.** `TestADepotWithMachinesInItIsClosedOnlyIfAPlanSaidSo`, which is also the Go test that 5.20 lacked; `restores/proposers-restart-closes-a-kept-depot`.
