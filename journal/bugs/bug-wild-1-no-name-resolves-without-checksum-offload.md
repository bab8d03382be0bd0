# No name resolved on an interface that computes no checksums

**Found by** the report `wild`, on real processes.

**How it showed.** Members and the LAN's short names timed out, while `status` said that names worked.

**Cause.** The rule that changed a query's port gave no type of checksum, so none was mended. Loopback and veth hide that.

**Fix.** The rule mends the checksum. `status` now tries a look-up. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, `TestA5StatusSaysThatNamesWorkOnlyWhileTheyDo` and `names/no-name-resolves-without-checksum-offload`.
