# 8.24: a restart on a hung disk passes no traffic

**Found by** independent testing of restarts on faulty disks, by a model.

**Showed as** an agent that closed its tunnel when it was told to stop and never ended, while each new one found the directory in use.

**Cause.** A process cannot end while a thread is in a write that hangs, and it kept its lock to the end. Even removing the control socket is such a write.

**Fix.** An agent whose role has ended gives up its lock and all that it listens on (`daemon/succession.go`). Its last write may still land, so it keeps a second lock, which goes with its last thread.
The next agent runs from its shadow and writes nothing until it has that lock. It then starts its role again from the files. Servers keep their one lock, since for them a wait is better than a doubt about a vote.

Independent testing of that change, by a model, found two faults in it. An agent with no place for a shadow lost its view when it read its files again, so it now has one in its own memory.
And the last agent could remove the next one's control socket, so that one serves only the spare until the last has gone. The scripts are `thaw-forgets-revocation-without-shadow` and `thaw-removes-control-socket`.
With a `/run` that is full, the first should still show; that was not run.

**Cost.** Live peers are contacted again when the disk comes back. The unit now allows a stop 15 s, where it had 90. systemd should wait that long up to four times for a process that cannot end; that was not run.

**Left.** An agent that is killed in a hung write runs no code any more, and the kernel keeps its ports and its TUN device until the write returns. Another could pass traffic only on ports that no peer knows.

**Tests.** `TestARoleWhoseWriteHangsMakesWayButKeepsTheNextFromWriting`, and `e2e/outside/machines/restart-on-hung-disk-passes-nothing`, which with `kill` is an expected failure.
