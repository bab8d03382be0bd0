# 1.11 In an outage, `approve A B` never came to B

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The wait for the first seal timed out and ended the command, however often it was repeated. The other machines went on talking.

**Cause.** Each proposal was approved and awaited before the next was read.

**Fix.** `revoke`, `approve`, `proposal import` and `proposal wait` act on all, and then wait. It costs nothing.

**Tests.** `TestScripts/approve_several_without_replicas`, `TestEveryBatchIsApprovedThoughTheFirstCannotBeSealed`. From outside: `approve-stops-at-first-unsealed`.
