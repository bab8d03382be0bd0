# 4.1: a hung disk froze the agent in its own logging

**Found by** independent testing of machines, by a model.

**Showed as** a revoked peer that got answers for as long as the agent's file system was frozen. No new caller got in, and `status` timed out.

**Cause.** The log handler wrote on the event loop. The line that reported the hung disk went to that same disk, and WireGuard ran on with nobody enforcing. All three roles shared the handler.

**Fix.** `daemon.NewLog` queues lines for a goroutine. Past 4,096 it drops them and later says how many. A role also ignores SIGPIPE, which ended it when the reader of its log went away.
Waiting a few milliseconds for each line would have kept the last ones before a panic, but it puts a slow disk back into every revocation.

**Cost.** A crash can lose the lines of its last moment. A stop waits up to 1 s for them.

**Tests.** `TestAHungOutputHoldsUpNobodyAndEveryLineIsWrittenOrCounted`; `e2e/outside/machines/hung-disk-stops-agent`.
