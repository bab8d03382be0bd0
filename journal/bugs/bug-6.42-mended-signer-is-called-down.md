# 6.42: a signer whose disk had just been mended was called down

**Found by** a model's report, and then shown on real processes.

**Showed as** exit 5, "the signer is down, and keeps trying to start: ... read-only file system", from a `revoke` that needed approvals, just when the disk worked again.

**Cause.** A signer that cannot write ends its run once it can, with the old fault as the reason. A call that waited for the disk got that reason.

**Fix.** That ending is told from a failure. Such a run has stored nothing, so the call is made again in the next one.

**Wrong guess.** A revocation within the budget does not show it, since that is sealed without the signer's disk.

**Tests.** `TestACommandThatWaitsForADiskOutlastsItsMending`; `servers/mended-signer-is-called-down`.
