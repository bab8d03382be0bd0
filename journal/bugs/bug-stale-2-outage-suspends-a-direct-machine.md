# An outage of the replicas got a running `--direct` machine suspended as idle

**Found by:** stale-2, in the testing of 0.10.0 on real processes.

**Showed as:** The first block after the outage suspended it.

**Cause:** Its silence counted whenever its depot answered, although only polls through the replicas had ever reached it.

**Fix:** Silence counts only while a machine that has spoken for it answers. See [No guess of place](../no-guess-of-place.md).

**Test:** `TestA6AMachineThatNoRollCallHasReachedDoesNotEndWhileTheReplicasWithholdPolls`, and `ends/outage-of-the-replicas-ends-a-direct-machine`.
