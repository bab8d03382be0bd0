# After a crash on a guest network, queries for a member left in clear

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** tcpdump saw them from SIGKILL until the next start.

**Cause.** The fence's holes were also in the table that outlasts the agent.

**Fix.** That table lets out only packets that the agent's own table has marked. So all holes, a login's too, go with the process. The host then resolves nothing by such a network's resolver until the agent is back (porch-8).

**Test.** `field/crash-sends-a-members-queries-in-clear`.
