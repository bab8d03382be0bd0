# 3.12 A restart of the agent broke a container's idle connection

**Found by** independent testing of the fixes to connections, by a model. 0.7.0 has it too.

**How it showed.** After a restart the far end sent first, and the host answered with a reset. Since peers now prod their connections after a new session, it took no data at all.

**Cause.** Linux forgets what it masquerades on an interface when that goes.

**Fix.** At a forwarded SYN the agent asks the kernel where it came from, and keeps that in the connection's record. Before the interface gets its address, it puts the translations of the open ones back (`kernel/masquerade.go`).
That covers a kill and a deleted interface, and never reads the kernel's whole table.

**Not chosen.** An interface that outlasts the agent would swallow packets after a kill, where programs are promised an error. A source translation of our own survives, but would let whatever the host routes into the mesh.

**Cost.** One netlink request for each connection that a container opens. A restored entry has no mark or label, and takes any window. One that an administrator deleted comes back if the connection has been idle since.

**Left.** Connections that began under 0.7.0: their entries go when that agent stops.

**Wrong guess.** The kernel marks its one answer as one of several, and the first try waited for ever for the rest.

**Tests.** `TestAContainersConnectionOutlivesAKilledAgentAndADeletedInterface` in `e2e/hosts`. From outside, `connections/restart-breaks-container-connection`.
