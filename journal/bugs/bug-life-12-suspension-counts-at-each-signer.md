# A suspension that was retried at a second signer counted twice

**Found by** the report `life`, on real processes.

**How it showed.** After five suspensions and their retry, a permit for ten refused a sixth machine.

**Cause.** The count added up the tickets of all signers.

**Fix.** A machine counts as often as at the signer that has spent most on it. The second signer still signs its own suspension, so resuming then takes approvals. To sign nothing would be wrong: that signer cannot tell a retry from a new request that follows a resumption which the first signer has yet to seal, and only a hold of its own defeats that resumption.

**Test.** `TestASuspensionAtTwoSignersCountsOnce`, and `tokens/suspension-retried-at-a-second-signer-counts-twice`.
