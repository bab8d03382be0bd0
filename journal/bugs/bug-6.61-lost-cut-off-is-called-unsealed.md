# 6.61: a cut-off in lost blocks was called "not a sealed head"

**Found by** independent testing of the fix of [6.55](bug-6.55-retirement-with-a-lost-cut-off.md), by a model. 0.7.0 has it too.

**Showed as** exit 3 under the gap alarm, which led the operator to a lower height.

**Cause.** That fix covered only the time between the servers' crossing and the recovery's seal.

**Fix.** See [5.52](bug-5.52-plan-in-a-gap-shuts-out-nobody.md).

**Tests.** `TestAStolenSignersCutOffIsNotGuessedWhileBlocksAreLost`, `recovery/lost-cut-off-is-called-unsealed`.
