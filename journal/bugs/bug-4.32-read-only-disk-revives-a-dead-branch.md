# 4.32: a disk that took no writes since its backup revives the dead branch (partly open)

**Found by** independent testing of recent fixes, by a model. 0.7.0 has no shadow, and does not have it.

**Showed as** [4.31](bug-4.31-damaged-heads-revive-a-dead-branch.md) did, with no damage: one machine's disk was read-only from the backup to the fleet's restore, and its host was not rebooted.

**Causes.** The restored disk holds just what it held before, so the start went on from its shadow, and offered that head to others. A healthy machine then jumped to it, since a jump sees no blocks and checked only the seal and the epoch.

**Fix, for its neighbours.** A machine takes no higher head, whole or as evidence, that is dated before its own and lacks one of its signers' updates (`Checkpoint.Supersedes`).
That never refuses a head of the same chain, whatever the dates: along one chain a signer's sequence only goes on. The date only chooses between two proved rivals, so that a machine on the dead branch can still come over.
It misses a dead branch that is further on in every sequence which the live one has used, and then the machine jumps as before. Its cost is [4.37](bug-4.37-later-dated-dead-head-strands-a-machine.md).

**Tried and undone.** A copy of the disk counted as a restore, by the time of birth of `height`. That mended the script, and brought the worse [4.36](bug-4.36-moved-disk-forgets-revocation.md).

**What is left.** Two runs look the same to the machine itself: its files were copied off a failing disk, and they were restored with the servers'. In the first it must keep the shadow's head, and in the second give it up.
It keeps it, so it holds a sealed head that the servers lack, as in [KS2](../restores-that-cannot-be-told.md). It stops the servers if they hear of it, and lets in a machine that was revoked since. Reboot such a host before its agent starts.

**Not chosen,** by reasoning and not by trial.

| Way | Why not |
|---|---|
| Enforce the shadow's head, and offer it only once another node has shown it | After a plain restart on a read-only disk, a peer that missed its rotation or re-vouch can learn it only from that head (P6). It looks just like a restored peer. |
| Give the head up if a replica has a lower one | A lying replica could then bring replaced keys back (P1). |
| Refuse every proved rival | A machine that was off during a restore would stay on the dead branch for good. |

**Tests.** `TestAMachineJumpsToNoOlderBranchThatLacksItsRevocation`, `TestAMachineJumpsAlongItsOwnChainWhateverTheDates`.
`recovery/restored-fleet-with-read-only-disk-stops` passes with `late revoke neighbour`, and is otherwise an expected failure.
