# A forward to a name failed while the servers were down

**Found by** a tester of clients and connectors, on real processes.

**How it showed.** Each connection was reset after 15 s, and `ping` failed, while the SOCKS5 proxy reached the same name.

**Cause.** Only names in `mesh.internal` were looked up in the roster.

**Fix.** A search for a name tries the roster's slot once the replicas have had their second. A first fix looked in the roster before anything else, which left the test of a lying replica with nothing to ask.

**Test.** `connections/forward-needs-a-server-for-a-name`.
