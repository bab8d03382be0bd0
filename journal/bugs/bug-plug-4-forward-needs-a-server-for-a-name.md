# A forward to a name failed while the servers were down

**Found by** a tester of clients and connectors, on real processes.

**How it showed.** Each connection was reset after 15 s, and `ping` failed, while the SOCKS5 proxy reached the same name.

**Cause.** Only names in `mesh.internal` were looked up in the roster.

**Fix.** Every name is looked up there first.

**Test.** `connections/forward-needs-a-server-for-a-name`.
