# 3.2 A revocation reset no connection unless the peer was live

**Found by** independent testing of the connectors, by a model.

**How it showed.** A userspace machine slept while its server, or it itself, was revoked. Its connections stayed open, and once another machine had the server's
address, that one received the program's next bytes.

**Cause.** Connections were reset when a live peer was removed by the gate. A peer that a sleep, a rotation or idleness had already removed was forgotten.

**Fix.** The rule is that a connection belongs to a machine. The agent remembers each former peer (`agent/former.go`), judges those at every change of its view, and tells
`Observer.Parted` of one that is shut out, always before it lets another machine in at that address. It tells of all addresses when it is shut out itself, also by an
unsealed denial. `Tunnel.Part` then drops the held packets, and passes nothing for that address until the device has reset its connections.

The same mistake was in four more places:

- With a TUN device nothing was ever reset, so the kernel sent its unacknowledged bytes to the address's next holder. Its sockets are now destroyed.
- Those sockets outlast the agent. [Its next start knows whom they are with.](bug-3.7-connections-across-a-restart.md)
- A relay that had ended cleanly could still have bytes to send, and no session to be found by. The stack's endpoints are now aborted themselves.
- The SOCKS5 proxy took a replica's word for a name, and dialled the address. It now waits until that machine has passed the gate under the name.

**Cost.** A credential in memory for each machine that has been a peer since the start, and one look at the roster for each at every head or denial.
With a TUN device, a connection no longer outlasts a denial that later proves void.

**Left.** UDP sockets mean an address, as the manual says.

**Tests.** `TestConnectionsEndWithAMachineWhetherOrNotItIsAPeerThen`, `TestNothingForAMachineThatHasGoneReachesTheNextAtItsAddress`,
and as root `TestADownloadFromBehindNATOutlivesRotationsAndRestartsAndEndsWithItsServer`.
From outside: `connections/revoked-during-sleep-no-reset` and `connections/forward-sends-to-successor`.
