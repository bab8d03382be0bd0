# `approve` exited with 3 and did not say that it had revoked machines

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** It named the one machine that had been reinstated, and not the two that it revoked.

**Cause.** The outcome was the first machine's error.

**Fix.** It says for how many machines the proposal is in force.

**Test.** `TestAProposalThatIsOvertakenInPartSaysWhatIsInForce` and `approvals/refused-approval-revokes-the-other-machines`.
