# 6.40 One dropped call made a host with a list of peers say not ready

**Found by** independent testing of hosts, by a model. It is what the fix of [6.33](bug-6.33-allow-list-is-called-damaged.md) left. 0.7.0 does not have it.

**How it showed.** A host let in only db, and talked with it by UDP. Another member tried to connect once, and was dropped. `status` then said not ready and `doctor` failed, until some TCP got in.

**Cause.** The agent guessed from the host's TCP segments whether anything got in. Segments say nothing of datagrams, and a firewall's reset looks like a closed port's ([6.39](bug-6.39-rejecting-firewall-looks-ready.md)).

**Fix.** The kernel is asked. While the test fails, an nftables table counts the packets from the mesh that reach the end of the input hook, or of postrouting on their way to a container (`kernel/passes.go`).
The host is not ready only while that count is zero and peers have called, or answered a call, in each of the last two rounds of the test. The guesses from acknowledgements and resets are gone.
The table is apart from the fence, so a healthy host pays nothing, and a kernel with no counters has only the warning.

**Cost.** "Not ready" takes about 30 s, where it took 16, and goes back to the warning when the calls stop. So does it once anything gets in, a ping included.

**Left.** A host with a list is called not ready while a peer that is not on it keeps calling, if no listed one has sent a packet since the list was loaded or the agent started.
The kernel has then done just what it does for a firewall that drops everything, and only the rules' meaning differs.
Packets that IPVS takes are meant to count in postrouting; that was not run.

**Rejected.** A test packet in the name of each machine would tell a list from a wall, and fill the firewall's log with calls that nobody made.

**Tests.** `TestAHostIsDeafOnlyIfTheKernelLetsInNothing` has nine real firewalls, and `TestAHostIsDeafOnlyWhilePeersKeepCalling` the rounds. They replace the two tests of the guesses.
`TestAFirewallThatIsSavedWhilePassesAreCountedLoads`. From outside, `connections/one-refused-caller-makes-allow-list-damaged`, which failed before.
