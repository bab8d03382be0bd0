# The plan that made a reinstated machine a relay said that nothing changes

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** Approvers read "Start a new epoch with the same signers and settings".

**Cause.** Plans compared relays by identity and address, and the settings name an admission.

**Fix.** A relay's line has the height of its admission.

**Test.** `approvals/plan-of-a-returning-relay-says-nothing-changes`.
