# 4.32: a disk that took no writes since its backup revives the dead branch (partly open)

**Found by** independent testing of recent fixes, by a model. 0.7.0 has no shadow, and does not have it.

**Showed as** [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md) did, with no damage: one machine's disk was read-only from the backup to the fleet's restore, and its host was not rebooted.

**Causes.** The restored disk holds just what it held before, so the start went on from its shadow, and offered that head to others. A healthy machine then jumped to it, since a jump sees no blocks and checked only the seal and the epoch.

**Fix.**

| Rule | Where |
|---|---|
| A copy counts as a restore, as it does on a server. The shadow has the time of birth of `height`, which the agent never replaces. | `store/shadow.go` |
| A machine takes no higher head, whole or as evidence, that is dated before its own and lacks one of its signers' updates. | `Checkpoint.Supersedes` |

The second never refuses a head of the same chain, whatever the dates: along one chain a signer's sequence only goes on. The date only chooses between two proved rivals, so that a machine on the dead branch can still come over.
It misses a dead branch that is further on in every sequence which the live one has used, and then the machine jumps as before.

**Cost.** If a failing disk's files are copied to a new one with no reboot, the machine takes that for a restore. Of the heads that it could not store, it then keeps what any restored machine does, and forgets replaced keys and secrets until it meets a node that has them.
A machine on a dead branch whose last block is dated ahead waits until the live log passes that date. The shadow has one more entry, and each stored head costs a `statx`.

**What is left.** A snapshot of a disk that has taken no writes is that very disk, and so is one that a copy was written over. Such a machine has not been restored in any way that it can see: it holds a sealed head that the servers lack, as in
[KS2](restores-that-cannot-be-told.md). It stops the servers if they hear of it, and lets in a machine that was revoked since. Reboot such a host before its agent starts.

**Not chosen,** by reasoning and not by trial.

| Way | Why not |
|---|---|
| Enforce the shadow's head, and offer it only once another node has shown it | After a plain restart on a read-only disk, a peer that missed its rotation or re-vouch can learn it only from that head (P6). It looks just like a restored peer. |
| Give the head up if a replica has a lower one | A lying replica could then bring replaced keys back (P1). |
| Refuse every proved rival | A machine that was off during a restore would stay on the dead branch for good. |

**Tests.** `TestACopyOfADiskThatTookNoWritesCountsAsRestored`, `TestAMachineJumpsToNoOlderBranchThatLacksItsRevocation`, `TestAMachineJumpsAlongItsOwnChainWhateverTheDates`.
`machines/restored-fleet-with-read-only-disk-stops`, also with `late`, `late revoke` and `snapshot late revoke neighbour`. With `snapshot late revoke` it is an expected failure.
