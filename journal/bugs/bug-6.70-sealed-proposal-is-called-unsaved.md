# 6.70 `approve` and `proposal wait` failed for a finished revocation

**Found by** independent testing of the fix of [5.51](bug-5.51-admission-follows-an-approved-revocation.md), by a model.

**Showed as** exit code 5, and blame for healthy replicas, on a signer that had restarted while no quorum of signers ran.

**Cause.** They waited for every closure that the signer had adopted. A restart adopts the recent ones again, and it takes a quorum to look at those.

**Fix.** They first read in the log whether the proposal's own machines leave a closure owed, and wait only then.

**Left.** While one is owed and signers are away, the hint still names only replicas.

**Tests.** `TestAFinishedRevocationIsReportedWithoutAQuorum`; `approvals/sealed-proposal-is-called-unsaved`.
