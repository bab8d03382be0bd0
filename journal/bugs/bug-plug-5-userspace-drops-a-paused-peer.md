# In userspace, idle connections died when the peer paused for 145 s

**Found by** a tester of clients and connectors, on real processes.

**How it showed.** Those by a forward and to an exposed port were reset.

**Cause.** Eight keep-alives were the limit, where a connection with bytes in flight gets 15 minutes.

**Fix.** Both get 15 minutes, and the manual says so. A vanished caller's connection keeps its place for that long. With no limit it would keep it for good.

**Test.** `connections/userspace-drops-a-paused-peer`.
