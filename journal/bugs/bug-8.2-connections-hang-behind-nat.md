# 8.2 From behind NAT, connections hung for good

**Found by** independent testing of hosts and of authority changes, by models.

**How it showed.** A download from behind NAT stopped when the server rotated, restarted or was kept in a removal. An idle connection never heard from its server again.

**Cause.** Only a machine with a packet to send made a contact. The one that waited had none, and the server could not dial it. A re-vouch also removed the peer,
though its node key was the same.

**Fix.** One mechanism: while a connection is open, the tunnel pings its address after 2.5 s of quiet (`tunnel/connections.go`). The ping is ordinary traffic, so all that
existed does the rest: it keeps the peer from idleness and the NAT's mapping alive, finds out a restart, and asks for a peer that was removed. The device says which
connections are open. Following TCP's flags in the tunnel was the other way, but it misses the kernel's connections after the agent's own restart, and never learns of one that timed out.

A head that re-vouches a live peer now swaps its credential and leaves the session alone (`carryOver`).

A lead from independent testing was the reverse: a program behind a TUN device waited for ever on a connection that a killed userspace agent had lost. At each new session the device now gives
the kernel's sockets for that peer an acknowledgement from outside their window. They answer it, and a peer that has lost one resets it
(`TestAConnectionToAUserspaceMachineThatWasKilledIsResetOnceItIsBack`). A firewall's `ct state invalid drop` defeats that.

**Cost.** About 80 bytes a second for each machine with an idle connection, and a list of the kernel's sockets every 3 s, for at most a twentieth of the time.
A dead machine with which a connection stays open is dialled for some seconds each minute.

**Tests.** `TestAnEndThatOnlyWaitsAsksForItsPeer`, `TestAPeerIsIdleOnlyOnceItsConnectionsHaveEnded`, `TestAOneWayStreamCountsAsAConnection`,
`TestARevouchEndsNoSessionAndACutOffEndsConnections`, and as root `TestADownloadFromBehindNATOutlivesRotationsAndRestartsAndEndsWithItsServer`.
From outside: `field/rotation-behind-nat`, `field/idle-behind-nat` and `signers/kept-machines-are-interrupted`.
