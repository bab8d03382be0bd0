# 1.15 Any change had honest signers revoke a thief's victims

**Found by** independent testing of the fixes for 1.1 to 1.10 and 4.6, by a model. Those fixes had caused it.

**How it showed.** A thief signed denials for the next epoch that displaced its own. At the change the approvers revoked the displaced machines unasked, and its budget stayed whole.

**Cause.** Every lone denial that a new epoch put out of force was taken for one that a cut in the budget had ended.

**Fix.** Only one counts whose place in its signer's queue the new budget no longer covers. Those and the rest then add up to the old budget.

**Tests.** `TestS4AChangeRevokesNothingForDenialsThatTheirOwnSignerDisplaces`. A seeded thief in `TestS4AThiefsDenialsStallNothingAndCostNoMoreThanItsBudgetAcrossChanges` checks the rule at random, and did not find this case. From outside: `thief-doubles-budget-at-a-change`.
