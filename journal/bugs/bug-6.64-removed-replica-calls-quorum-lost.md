# 6.64 On a removed replica, `doctor` said that nothing can be sealed

**Found by** independent testing, by a model, as a lead that was then shown on real processes.

**How it showed.** After `replica replace`, `doctor` on the old replica said "0 of 4 votes are up" and told the operator to start four signers that were running. A join had just been sealed.

**Cause.** It took the signers that this replica hears for those that are up. Signers link only to listed replicas.

**Fix.** A replica that is not listed does not judge the quorum, and `doctor` says to stop it or to add it. One that hears no signer and has no leader says that it does not know which signers are up. Both still fail the check of the process, so the exit code is 1 as before.

**Tests.** `TestOnlyAReplicaThatSignersWouldReachCallsTheQuorumLost`. From outside: `servers/removed-replica-says-nothing-can-be-sealed`, also with `away`.

**What failed.** The first version went by the replica's own list alone. One that was off when it was removed still lists itself.
