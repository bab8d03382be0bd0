# On a slow line, containers lost all outside names

**Found by** the report `filter`, on real processes.

**How it showed.** With three resolvers that took 1.5 s, each query got SERVFAIL.

**Cause.** The resolvers shared 4 s, and a late answer was thrown away.

**Fix.** Each has 4 s before the next is asked too, and a late answer counts. A silent first resolver now costs 4 s, where it cost 2 s, and costs the host's own programs 5 s.

**Test.** `TestTheForwarderFallsBackAsTheCLibraryDoes`, and `names/slow-line-ends-containers-dns`.
