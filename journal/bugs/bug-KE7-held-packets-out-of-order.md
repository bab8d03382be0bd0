# KE7 Two tests failed now and then

**Found in** the project's own records.

**`TestHeldPacketsFollowFirstContactInOrder`.** It passed 18,000 times on a plain build, and failed several times in 15,000 under the race detector, always with two neighbours swapped. With one datagram to a batch,
the handshake could finish while WireGuard's reader was still taking the held packets, and then two goroutines sent from one queue. The first initiation now leaves only when the reader
has come to the end of its buffer. The test is unchanged.

**`TestAMachineOfBothVersionsCanBeCalledByIPv4`** failed once, and that was not reproduced. The likely cause is real: IPv4 had 1 s before both versions were tried, so one lost SYN or ARP request
could have a machine advertise IPv6 for good. It now has 2.5 s, which is what a host with broken IPv4 pays for each dial to a replica's name.

**A slow path,** a lead from testing of clocks by a model: 20 s after a session began, a path with a round trip over 1 s counted as fast again, so its peer was called silent and its session replaced.
Each answered probe now measures the path again. `TestASlowPathStaysKnownAsSlowWhileItCarriesTraffic` shows it.
