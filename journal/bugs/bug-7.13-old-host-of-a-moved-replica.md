# 7.13: a moved replica's old host booted again, and all sealing stopped

**Found by** independent testing of the core under load, by a model.

**Showed as** four elections a second, with two replicas and every signer well.

**Cause.** The two runs of one key pushed each other's links out, and each new boot number made the leader found a new incarnation.

**Fix.** `replica/twins.go`. Links are told apart by boot number, and surplus ones are closed only within a run. One run is heard. On seeing two, a replica dials the address in the log, and hears the one that answers there.
Keeping whichever came first would be simpler, but replicas could then choose differently, and keep founding against each other. The other's link stays open, so it does not redial.

**Cost.** None without a twin. A replica of 0.7.0 still hears both.

**Tests.** `TestTheOldHostOfAMovedReplicaDisturbsNobody`, in both orders of starting; `e2e/outside/servers/moved-replicas-old-host-returns`.
