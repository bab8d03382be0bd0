# 3.23: A container's connected UDP socket reached the address's next holder

**Found by** a reading of the fix of 3.17, by a model. 0.7.0 has it too.

**How it showed.** A container sent on a socket that was connected to a revoked machine, and the machine that had got its address received the datagram.

**Cause.** A cut disconnects the host's sockets. Those of another namespace can be neither listed nor destroyed without `CAP_SYS_ADMIN`.

**Fix.** The agent notes each UDP flow that the host forwards. A cut ends those with that address, and an ended flow is answered with "port unreachable", across restarts (`kernel/datagrams.go`).
Refusing those ports for good would lock out unconnected sockets, and new ones that draw the same port. Linux numbers a connected socket's IP packets one by one from a random start, and an unconnected one's leap
with the clock. So the refusal ends at a leap of over 4,096, or at three smaller ones in a row, each after a pause.

**Cost.** A table entry and a write of 32 bytes for each forwarded flow. After a handover an unconnected socket loses three datagrams or more, and a stream that never pauses is refused like a connected one.
A new socket that draws the port of an ended flow is refused one time in 16, and its first datagram always if the agent has restarted since.

**Left.** The refusal ends if another container's socket sends with the same ports, or if over 4,096 datagrams in a row are lost on the host. A guest with another kernel may number its packets otherwise.
A socket that has sent nothing since the upgrade from 0.7.0, or whose machine the new agent never meets, is not known.

**Tests.** `TestAGuestsConnectedSocketIsRefusedForGoodAndOthersAreNot`. From outside, `machines/container-udp-reaches-successor`, which failed before.
