# 3.29 After a second upgrade, a connection reached the next holder of an address

**Found by** independent testing of hosts, by a model. The fix of [8.30](bug-8.30-second-upgrade-resets-a-connection.md) brought it.

**How it showed.** A host was upgraded and taken back to 0.7.0. A program connected to db, and db was replaced at its address. After the next upgrade, the newcomer got what the program wrote.

**Cause.** Each start put the host's open connections on record, on the belief that they would be found and ended with their machine. But 0.7.0 had seen db go and left no trace of it, so nothing ended them.

**Fix.** That fix is undone. A connection is on record only if the agent saw it begin.

**Cost.** 8.30 is open in full. A needless reset is the lesser harm.

**Tests.** `TestAConnectionThatBeganUnseenCannotSendToADoubtedAddress` replaces the test of 8.30's fix. From outside, `machines/second-upgrade-lets-connection-reach-successor`. Both failed before.
