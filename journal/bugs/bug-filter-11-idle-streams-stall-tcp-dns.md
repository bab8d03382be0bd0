# 256 idle streams stalled every look-up over TCP

**Found by** the report `filter`, on real processes.

**How it showed.** `dig +tcp` got no answer in 10 s.

**Cause.** The agent took all streams, and served 256.

**Fix.** The agent diverts only datagrams for mesh names. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/idle-streams-stall-tcp-dns`.
