# Damage that a command met raised no alarm

**Found by** independent testing of servers, by a model.

**Showed as** a replica that was ready, and passed `doctor`, a minute after `export` had failed on a bad byte.

**Cause.** Commands read beside the role. The store had failed, but the role learned of that only at its next write.

**Fix.** A store tells its owner when it fails, whoever met the failure, a compaction included. Damage then ends the role, which sets the store aside. So does a bad row that a command reads.

`backup` only refuses. It runs in another process, and the store that it finds damaged may be the last copy of everything else.

**Tests.** `TestAReadThatMeetsDamageTellsTheStoresOwner`. Script: `servers/damage-found-by-a-command`.
