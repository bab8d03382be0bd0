# Upgraded replicas passed for restored until the next block

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** restored signers that waited for every machine, although all replicas had kept their stores.

**Cause.** Stores of 0.7.0 have no mark, and a follower set it only once a block was proposed.

**Fix.** A follower also sets it when its leader says that it can seal, and has no more blocks. Replicas that still run 0.7.0 give no such word, so beside them restored signers wait for every machine.

**Tests.** `TestReplicasThatFollowAHealthyLeaderCountAsKeptWithoutABlock`. Script: `upgrades/upgraded-replicas-pass-for-restored`.
