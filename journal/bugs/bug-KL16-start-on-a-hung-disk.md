# KL16: a start on a hung disk passes no traffic

**Found by** reading the project's own records, and shown on a frozen ext4, by a model.

**Cause.** A start syncs what it has read before it calls that durable, and did so on the event loop with no limit. Taking the lock and making the control socket can hang too.

**Fix.** `disk.Impatient` gives a start's write up after 2 s, and the start goes on as it always has after one that failed. Later writes wait behind the one that hangs, so none overtakes it.
The lock is opened without creating it, commands use the spare socket meanwhile, and systemd is told that the agent runs.
Moving those syncs to the writer would have left every start without a stored head for a moment.

**Cost.** After a reboot, a sync of over 2 s made the machine unsure. That was [8.21](bug-8.21-slow-boot-parts-a-pair.md).

**Left.** A disk that hangs on reads gives the agent no keys, and nor does a damaged `keys`. A second copy would mend the latter, and would have to be erased at each rotation as surely as the first. That was not tried.
A rolled-back disk that lacks its key needs the coordinator, since P1 lets no peer accept a key that is in no head.

**Tests.** `TestAStartGivesUpOnAHungWriteAndNothingOvertakesIt`, and `e2e/outside/machines/start-on-hung-disk-passes-nothing`.
