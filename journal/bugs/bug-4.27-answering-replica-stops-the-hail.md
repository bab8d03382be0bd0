# 4.27: a replica that answered pings, and brought nothing, stopped the hail

**Found by** independent testing of the fixes to contacts, by a model.

**Showed as** a till that still answered a revoked machine after 150 s of traffic with a peer that knew. Its replicas answered datagrams, but took no links, or were cut off from the signers.

**Cause.** Any answer of a replica counted as proof that the machine was not cut off, for as long as such answers came.

**Fix.** An answer puts the [hail](bug-4.24-hails-that-bring-nothing.md) off only until the head is stale, after 30 s. Only a head or a beacon, which the signers sign, puts it off for longer.

**Cost.** With too few signers for over 30 s the whole fleet hails, as it did with the replicas down. That is six datagrams in 30 s for each peer with traffic, and a visit where two marks differ. It was not measured on a full uplink.

**What is left.** A machine whose depot says that it is downloading does not hail.

**Tests.** `TestAReplicaThatAnswersPutsHailsOffUntilTheHeadIsStale` replaces one that wanted no hail for 50 s, which was this bug. From outside: `useless-replica-stops-the-hail`, also with `split`.
