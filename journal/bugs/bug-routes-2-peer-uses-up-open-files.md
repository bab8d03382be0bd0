# routes-2: a peer's connections kept its own revocation out

**Found by.** The report routes.

**Showed as.** A peer held 1,100 connections to a userspace agent that could open 1,024 files. After the replicas restarted, the agent could not dial them, and never heard that the peer was revoked.

**Cause.** Each port's limit of 4,096 connections ignored the process's limit on open files.

**Fix.** All ports together get three quarters of that limit. At that total, as at a port's own, the caller that holds most gives way.

**Wrong guesses.** None.

**What remains.** Accepted links have a limit of their own, so many links and many connections together can still use up the files.

**Cost.** With a limit of 1,024 files an agent carries 768 connections.

**Tests.** `TestAllPortsShareOneLimitAndTheGreediestCallerGivesWay` and `depots/full-port-keeps-a-revocation-out`.
