# 1.19 A retirement waited for one absent approver

**Found by** independent testing of the fixes for 1.1 to 1.10 and 4.6, by a model. Those fixes had caused it.

**How it showed.** Its signer had denied a machine after the draft. Only the four approvers would revoke that unasked, and one was off.

**Cause.** That kept a thief to its budget, since all four had to agree on each machine.

**Fix.** The heir alone chooses, up to the budget, and every signer that has the denial in force follows. If the heir is down, the retirement waits for it, or for the command to be repeated on another.

**Tests.** `TestARetirementDoesNotWaitForAnApproverThatHasGoneDown`. From outside: `retirement-waits-for-absent-approver`.
