# 1.18 Under a leader of 0.7.0, a change that was held back stopped all sealing

**Found by** independent testing of the fixes for 1.1 to 1.10 and 4.6, by a model. Those fixes had caused it.

**How it showed.** With half the signers upgraded and a denial's issuer down, the old leader put a cut in the budget into every block, and the new signers refused each.

**Cause.** Such a leader never leaves a change out, and old signers keep submitting it.

**Fix.** Beside a replica that has never told its health, upgraded signers approve unasked the revocations that the change waits for, each up to the issuer's budget. The leader puts them before the change, and both are sealed.
A signer stores which replicas have shown themselves newer, so a hijacker cannot pose as old. Cost: until the replicas are upgraded, a thief who shows signers different denials while such a change waits could exceed its budget.
With fewer upgraded signers than a change needs approvals, and so many others down that one of them is needed, sealing still waits until a signer returns or the replicas are upgraded.

**Tests.** `TestBesideAReplicaThatNeverGivesWaySignersRevokeWhatAChangeWaitsFor`. From outside: `old-leader-stalls-on-held-change`.

**What failed.** Voting for whatever an old leader offers would end the stall too, and let the revoked machine in.
