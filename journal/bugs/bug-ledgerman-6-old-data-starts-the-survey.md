# ledgerman-6 A machine that woke before its network let a revoked caller in

**Found by** testing sleep with real processes. 0.10.0 has it too.

**How it showed.** The network returned 3 s after the wake. A caller that was revoked during the sleep then got datagrams in, for 0.1 to 1 s.

**Cause.** A machine that wakes holds traffic for 2 s at most, counted from when it first reaches a node. Any message counted as that, even one that had lain in a link's socket during the sleep. So the 2 s ran out while the machine could ask nobody.

**Fix.** The time starts with an echo, or once a new link has opened. Other messages on an old link count only from a second after the wake, since not every peer sends echoes. A machine that takes longer than that to read its sockets can still start too early.

**Tests.** `TestMA4OldDataInASocketDoesNotStartTheTimeForAnswers`, `e2e/outside/machines/sleeper-without-network-takes-old-data-for-an-answer`.
