# A suspension ended a wait with exit 0

**Found by** the report `ledgerman`, on real processes.

**How it showed.** `revoke --wait` waited for a depot that was cut off. Another operator suspended the depot, and the wait exited with 0.

**Cause.** The wait asked for suspended machines only if there were some at its start, so that a signer of 0.10.0 would take the query.

**Fix.** That condition is deleted. A signer that still runs 0.10.0 now refuses each such wait of a new command, after the revocation is sealed. Restart it first, and upgrade desks after signers.

**Test.** `monitoring/suspension-during-a-wait-ends-it`.
