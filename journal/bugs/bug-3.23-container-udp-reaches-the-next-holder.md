# 3.23, 3.26: A container's connected UDP socket reaches the address's next holder

**Found by** a reading of the fix of 3.17, and 3.26 by independent testing of containers and connections, by models. 0.7.0 has it too.

**How it shows.** A container sends on a socket that is connected to a revoked machine, and the machine that has got its address receives the datagram. That machine is a member that has passed the gate, so P1 holds.
N14 and N15 are about forwards and userspace mode, and N17 says that a saved address means its next holder.

**Cause.** A cut disconnects the host's sockets. Those of another namespace cannot be destroyed without `CAP_SYS_ADMIN`, nor listed: the service sees no other user's `/proc/PID/net`, and a virtual machine has none.

**Tried, and undone.** The agent noted each forwarded UDP flow, and refused it after a cut for as long as its IP numbers went up as a connected socket's do.
That made [three new bugs](bug-8.26-guessing-at-datagrams-locked-members-out.md), two of them lock-outs. It also let the socket through after 2 s of lost datagrams, or when the host's NAT chose another port (3.26).

**Why no fix is possible from the packets.** In both runs a container has sent to db from port 4000, db is revoked, and its address is given again. Then a datagram comes from port 4000, with some IP number.

| Run | The sender | It must |
|---|---|---|
| A | The old socket, whose datagrams in between were lost on the host | Be refused |
| B | A new socket that has drawn that port, and its first number, at random | Pass (P6) |

The agent sees the same bytes in both, and so does connection tracking. It lets the datagram pass, since a lock-out is worse.

**A wrong guess** was that an exact fix takes a privilege. Any user may read `/proc/PID/net`; only the package's own `ProtectProc=invisible` hid it.

**Fix.** A cut lists the sockets of other namespaces that are connected to the address, with their inodes, and stores them beside the flows.
For a packet to such a socket's destination, connection tracking gives the sender's ends, and `/proc` says whether that inode still holds them. So runs A and B differ.
The same check covers a TCP segment that fits no record. The record knew a connection by its port outside the NAT, which a newer connection can take.

The first form of the fix passed a packet whose socket no longer existed, and its test failed on a busy host: a retransmission had queued up behind the segment whose reset ended the socket.
Now only a SYN frees a TCP socket's ends, and the datagrams of a socket that has just been found closed are dropped for a second, with no error. Both tests pause the agent to force that order.

**Cost.** The agent's service sees other users' processes, as an ordinary user does. Other traffic pays one look-up in an empty map.
A virtual machine's sockets still cannot be listed, so for those the argument above stands.

**Tests.** From outside, `connections/container-udp-reaches-next-holder`, `container-tcp-reaches-next-holder` and `container-socket-takes-a-parted-port`, which failed before.
