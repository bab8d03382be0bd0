# A host with no route to its resolver resolved no mesh name

**Found by** the report `filter`, on real processes.

**How it showed.** After the loss of its default route, the host reached its neighbour by address, and not by name.

**Cause.** The kernel sent no query, so there was none to divert.

**Fix.** A routing rule after all others leads the host's own UDP for port 53 to the mesh's interface. The fence drops what is not diverted, so an outside name still fails at once, though with another error number. A socket that is connected meanwhile keeps the mesh address as its source. The first try failed because the answer had no route either. It now names loopback if it must.

**Test.** `names/names-fail-without-a-route`, which also times an outside name.
