# 3.23, 3.26: A container's connected UDP socket reaches the address's next holder (open)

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

The agent sees the same bytes in both, and so does connection tracking. It lets the datagram pass, since a lock-out is worse. An exact fix takes a privilege that the service does not have (S15).

**Tests.** From outside, `machines/container-udp-reaches-successor` and `connected-udp-slips-through` are expected failures. The test of the refusal went with it.
