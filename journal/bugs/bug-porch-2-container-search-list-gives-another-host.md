# A container's own search list gave another host for a mesh name

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** A wildcard answered for `till.mesh.internal.apps.example`.

**Cause.** The fix for filter-12 denied only the host's search domains.

**Fix.** The agent's own server also denies any domain after a mesh name that is a member's, or has just failed. [What is left](../taking-fewer-queries.md#what-still-fails) cannot be told from an outside name.

**Test.** `TestAMeshNameThatHasFailedIsDeniedWithAnyDomainAdded`, and `names/container-search-list-gives-another-host`.
