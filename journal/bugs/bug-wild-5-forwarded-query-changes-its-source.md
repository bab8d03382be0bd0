# The agent sent the host's other queries from another address

**Found by** the report `wild`, on real processes.

**How it showed.** A zone transfer was refused.

**Cause.** Every stream to a listed resolver was sent again from the agent's own socket.

**Fix.** The agent diverts only datagrams for mesh names. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `TestA5OutsideNamesResolveAsWithoutTheAgentOnAnyHost`, and `names/forwarded-query-changes-its-source`.
