# 7.14: replicas half a second apart elected no leader after an outage

**Found by** independent testing of the core under load, by a model.

**Cause.** A campaign lasted at most 0.8 s, and the next abandoned its vote.

**Fix.** Pre-votes keep their short wait, since a late answer counts in the next attempt, and so an outage does not slow the election after it. Each vote is given twice the time of the last.
A leader also stepped down unless a majority answered within a second, so it now allows the first answers twice as long as its votes took.

**Wrong turn.** With a fixed jitter of 200 ms, the two survivors of three split the vote for over 30 s. The jitter now grows with the wait.

**Result.** In the simulation a revocation has its receipt 3 to 18 s after a cut or a kill, at round trips of 0.3 to 0.88 s, and within 40 s up to 1.88 s.

**Left.** A replica gives up a dial that is silent for 2 s, which bounds the round trip.

**Tests.** `TestFarReplicasElectALeaderAfterAnyOutage`; `e2e/outside/servers/no-leader-on-slow-paths`.
