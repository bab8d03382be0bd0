# 4.5 Two roots without an uplink cut their depot off (and KL14)

**Found by** independent testing of the agent, by a model.

**How it showed.** The roots lost their route and stayed on the LAN. After 60 s the rest, which reached every replica, lacked the head.

**Cause.** A stale machine tried a replica with a chance of 16 in the fleet's size, since each try was a handshake.

**Fix.** Replicas answer pings. Every machine whose head is 15 s overdue pings one, as does one that no machine answers while its head is old, which gets round a parent that drips old heads (KL14).
Where datagrams do not pass, a depot's first four machines dial, and later ones less often. Cost: about 5,000 datagrams a second at the replicas while a fleet of 40,000 is stale.

**Tests.** `TestADepotGetsEachHeadWithinAMinuteThroughAnyMachineThatReachesAReplica`, `TestSourcesThatDripOldHeadsDoNotKeepAMachineFromTheReplicas`. From outside: `depots/roots-without-uplink`.

**What remains.** Machines in late slots that cannot ping a replica were [4.9](bug-4.9-late-ranks-never-try-a-replica.md).
False word of a download no longer holds a free line by the block's size, but see the limits in `docs/overlay.md`.

**What failed.** Pinging a replica whenever no machine answered made every newcomer of a fleet that is mostly off do so. Pinging a machine of the depot at every tick tripled a quiet depot's datagrams.
