# The agent denied every name that contained `mesh.internal`

**Found by** the report `filter`, on real processes.

**How it showed.** Machines lost replicas named `r1.mesh.internal.example.com`, and missed a revocation.

**Cause.** Any such name was taken for a mesh name with a search domain added.

**Fix.** Only the domains of the host's search list count, and never for the name of a replica, a relay or the proxy. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestEachQuestionGetsItsAnswerAndNoneMayBeCached`, and `names/agent-hides-the-replicas-names`.
