# 8.29 again: a busy kernel forgot a container's connection after the repair

**Found by** CI, in which `connections/interface-down-breaks-container-connection` failed once. It then passed 200 times in a row.

**How it showed.** After the mesh interface was set down and repaired, the host reset what a peer sent on a container's idle connection.
It shows every time if a real-time process holds the processor that set the interface down for 0.35 s.

**Cause.** Linux forgets masqueraded connections in the background. The agent left an entry that was still there, and looked again after 0.2 s. A busy kernel is later than that.

**Fix.** The agent replaces the entry at once, and the timer is gone. Linux forgets only entries that a masquerading rule has made, so it spares the new one.

**Wrong guesses.** That the agent had read the routes before Linux deleted them, or had not recorded the connection.

**Cost.** A connection that a fixed source NAT translates is replaced too, and loses its firewall mark, as a masqueraded one always did.

**Test.** `TestARestoredConnectionStaysHoweverLateTheKernelForgets`, which failed before.
