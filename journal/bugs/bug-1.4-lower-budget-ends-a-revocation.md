# 1.4 A lower budget let a revoked machine in

**Found by** independent testing of the trust decisions, by a model, and by independent checking of a record of requests.

**How it showed.** A signer revoked two machines in an outage and went down. `policy set --budget 1` let one back in, and its plan said nothing.

**Cause.** What a change ends was judged by signatures alone, and not by the next budget.

**Fix.** All of a signer's denials are at stake if not all would fit, since any may be sealed first. The proposal revokes them first, and the guard holds the change until they are. See [the rule for all of these](bug-1.2-change-ends-approved-denial.md).

**Tests.** `TestSignersVoteForNoChangeThatEndsADenialWhichTheCoordinatorIgnores`, `TestD6AChangeThatTheGuardAllowsLetsNobodyBackIn`. From outside: `revocations/lowered-budget-ends-revocation`.
