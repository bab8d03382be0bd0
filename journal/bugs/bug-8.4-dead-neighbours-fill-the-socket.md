# 8.4 and KL8: a dead or flooded peer held up the others

**Found by** independent testing of hosts, by a model. KL8 was in the project's own records.

**How it showed.** With eight dead peers on its LAN, a machine lost most packets to a healthy one. A flood to one peer stopped all the others, and took the agent to 300 MB.

**Cause.** All peers share one socket and WireGuard's one reader. Linux charges the socket for datagrams that wait for a dead neighbour's hardware address. The reader waits
when one peer has 1,024 batches queued.

**Fix** (`tunnel/share.go`). Datagrams for a peer that has been reported silent are sent only while the socket holds under 32 KiB, and pings under 96 KiB. A new contact, or a
packet from it, ends that. Each peer may have 960 packets inside WireGuard, all together 1,920 beyond 32 each, and the rest are dropped. WireGuard drops some without a word,
so packets are numbered, and one that comes out accounts for all before it. Peers take turns at a full socket.

The socket for probes and shouts stalled in the same way, and now asks for 4 MiB.

A second socket for silent peers was the other way, but it needs `SO_REUSEPORT`, which lets another process share the port.

**Cost.** A sender that outruns the uplink now loses packets, as at any router, where it used to be slowed with everyone else. Neighbours that are already unresolved when a
burst begins can still fill the socket once, for the 3 s that Linux asks for them.

**Tests.** `TestAFloodForOnePeerHoldsUpNoOther`, `TestAPeerWhoseFloodWasDroppedGetsPacketsAgain`, and as root `TestDatagramsForDeadNeighboursLeaveRoomInTheSocket`.
From outside: `calls/dead-neighbours`. The tests' `Backlogged` now asks whether a peer has its whole share, since a flood no longer backs up into the outbox.
