# `--coordinator` was ignored for replicas that kept their keys

**Found by** independent testing of servers, by a model.

**Showed as** "no leader" for good, with the replicas' directories at new addresses.

**Cause.** The flag lapses once the log has named its keys, so the replicas dialled only the log's addresses.

**Fix.** A member also dials the addresses that the flag gives for other members. The group is the log's either way, so a flag that is left over does no harm.
The flag also holds again for replicas that the log has dropped, which is the way back from a `replica set` that named hosts that never came up.

**Left.** Replicas that the log still lists cannot shrink back to an earlier group by the flag, since that looks like a flag left over from then. New keys do it.

**Tests.** `TestReplicasThatKeepTheirKeysAreFoundAtTheAddressesGiven`, `TestFormerReplicasCanTakeOverFromOnesThatDiedAtOnce`. Script: `servers/moved-replicas-with-old-keys`.
