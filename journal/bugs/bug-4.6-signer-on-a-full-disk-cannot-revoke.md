# 4.6 A signer that restarted on a full disk could not revoke

**Found by** independent testing of revocations, by a model.

**How it showed.** `revoke` said that the signer was down, and the machine went on talking.

**Cause.** Opening the store writes to it, so the signer never started.

**Fix.** It opens the store only to read, and its first write waits as on a disk that hangs, with which a signer already revokes and does not vote. It probes the disk each second, and starts again once that takes writes.
Cost: what it hears meanwhile is only in memory, so a denial that no other node has taken is lost if the process ends. `revoke` says when none has.

**Tests.** `TestAStoreOnAFullDiskIsReadAndConfirmsNoWriteUntilThereIsRoom`. From outside: `revocations/revoke-on-full-disk`.
