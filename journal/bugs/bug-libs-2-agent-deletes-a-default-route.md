# The agent deleted a default route that had one of the three highest metrics

**Found by** the report `libs`, on real processes.

**How it showed.** The host reached nobody once its first default route went.

**Cause.** The agent knew its routes by their metrics alone, and its list also holds the host's default routes.

**Fix.** It deletes only routes into the mesh's range, and knows the uplink's by their table.

**Test.** `hosts/agent-deletes-the-last-default-route`.
