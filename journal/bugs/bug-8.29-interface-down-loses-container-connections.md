# 8.29 Repairing an interface that was set down lost the containers' connections

**Found by** independent testing of containers and connections, by a model, as what was left of 3.12.

**How it showed.** After `ip link set meshlock0 down` and the agent's repair, what a peer sent on a container's idle connection was reset.

**Cause.** The agent restored masqueraded connections only if the address was missing. Linux also forgets them when the interface goes down, and that keeps its address.

**Fix.** They are restored whenever the interface lacks its address or its routes, which every such event deletes, and before anything else is repaired.
Linux forgets them in the background, so if it still has one, the agent looks again 0.2 s later. That race was reasoned about and not seen.

**Cost.** One more reading of the routes for each look at the host, and those 0.2 s in a start or repair that finds a translated connection still there.

**Tests.** As root, `TestAContainersConnectionOutlivesAKilledAgentAndADeletedInterface` has this event too. From outside, `connections/interface-down-breaks-container-connection`, which failed before.
