# A host that asks over TCP lost all names when its first resolver was down

**Found by** the report `filter`, on real processes.

**How it showed.** 10 of 10 look-ups failed.

**Cause.** The agent took the stream and answered SERVFAIL, which glibc takes as final.

**Fix.** The agent diverts only datagrams for mesh names. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/dead-resolver-ends-tcp-dns`.
