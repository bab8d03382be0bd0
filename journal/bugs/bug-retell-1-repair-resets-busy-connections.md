# retell-1 and retell-5: a repair reset a container's busy connections

**Found by** independent testing of [the second fix of 8.29](bug-8.29-late-forgetting-loses-container-connections.md), which caused retell-1.

**How it showed.** A container downloaded on 40 connections. Some were reset when the agent repaired a deleted route (retell-1), and up to all when the interface was set down and at once up (retell-5).

**Cause.** A packet could arrive while the agent replaced a connection's NAT entry. And one that arrived before the repair made an entry for the host itself, which kept the agent's out. Both causes were read, and not captured.

**Fix.** No packet reaches the host while entries are replaced. The agent deletes whichever entry would take the peer's packets, and not only the container's.

**Cost.** One read lock for each batch of arriving packets.

**Tests.** `connections/repair-breaks-container-download`, also with `bounce`. Both failed before.
