# 8.36 With `/run` full, a restart of the agent reset sound connections

**Found by** independent testing of hosts, by a model. The fix of [3.20](bug-3.20-connections-from-before-the-upgrade.md) brought it.

**How it showed.** Of 200 connections that were opened while `/run` was full, a restart reset the 73 whose records lay beyond the file's last page.

**Cause.** A connection that is not on record cannot send to a machine that was admitted after the records began, and the file took room only as it wrote.

**Fix.** The file sets room aside for 32,768 records more than it holds. If that runs out, connections that are over give theirs up. The same room takes the marks of addresses that are cut, which a full `/run` lost too.

That the same machine still holds the address cannot excuse a missing record: an idle connection with an earlier holder looks the same ([8.30](bug-8.30-second-upgrade-resets-a-connection.md)).

**Cost.** 1 MiB of `/run` for each agent with a TUN device.

**Left.** Beyond about 31,000 more open connections while `/run` stays full, or fewer if it lacked 1 MiB at the agent's first start, a restart still resets the rest.

**Tests.** `TestTheRecordsHaveRoomSetAsideAndKeepOpenConnectionsWithinIt`. From outside, `machines/full-run-resets-connections`, which failed before.
