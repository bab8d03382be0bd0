# After a rename, a plan named a machine that it spared

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** `approve` showed "till", and revoked the machine that had become "server".

**Cause.** Only a proposal that was new to the signer was brought up to the log's names.

**Fix.** So is one that the signer holds, at each review.

**Test.** `TestAPlanNamesItsMachinesAsTheLogNowDoes` and `approvals/plan-names-a-machine-that-it-spares`.
