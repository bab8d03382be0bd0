# 4.9 A machine in a late slot never tried a replica that it could not ping

**Found by** independent testing of the fix for [4.5](bug-4.5-roots-without-uplink.md), by a model.

**How it showed.** The replicas had names, or their UDP port was shut. A depot's 133rd machine was the only one with a route, and had no head after 100 s.

**Cause.** It dialled a replica only if it won two draws by its rank, about once in half an hour.

**Fix.** A stale machine that neither a replica nor a random machine answers dials a replica, at most every 30 s. A name that has been dialled once is pinged from then on.
Cost: in a stale fleet that datagrams cannot reach, one handshake for each machine in 30 s.

**Tests.** `TestADepotGetsEachHeadWithinAMinuteThroughAnyMachineThatReachesAReplica`. From outside: `late-ranks-never-try-a-replica`.
