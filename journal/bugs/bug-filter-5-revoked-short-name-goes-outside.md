# A revoked machine's short name led to it over the LAN

**Found by** the report `filter`, on real processes.

**How it showed.** `ssh wms` went on working, in clear.

**Cause.** A name of one label was the mesh's only while the roster had it.

**Fix.** Short names are no longer taken from the host's programs. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `names/revoked-short-name-goes-outside`, which was rewritten for that.
