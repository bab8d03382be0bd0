# KS9: damage to the write-ahead log dropped synced votes and blocks

**Found by** a review of the journal, and widened by independent testing of backups, each by a model.

**Showed as** no error. With the last third of each server's log cut off, the signers voted at height 6 after sealing 9, and no alarm was raised.

**Cause.** Pebble takes a bad record in its newest log for a write that was cut short, and drops all that follows. `held-a-log` is a second late, and has no votes.

**Fix.** The rule: a node never acts on less than it has confirmed.

- A signer syncs each vote to `last-vote`, outside the store and after it, before the vote leaves. At a start it takes the later of the two, as soon as it is back at that head. Until then the copy counts as a height that it has held.
- After each sync, `data/synced` notes how long the log is. A node that can read less raises the disk alarm, and a replica stops saying that it has kept its store.

**Cost.** A third and a fourth sync on each signer for each block. If `last-vote` cannot be written, the signer warns and votes on the store alone.

**Tests.** `TestASignerWhoseStoreLostItsLastWritesVotesForNoRival`, `TestSignersThatAllLostTheirLastBlocksKnowItByTheirVotes`, `TestEveryLossOfASyncedWriteIsNoticed`, `TestNoLogThatIsWholeIsTakenForDamaged`,
`TestARowApartOutlastsTheStoreAndIsNeverAheadOfIt`, `TestAReplicaThatLostItsLastWritesSaysSoAndIsNotKept`. Script: `servers/start-on-damaged-write-ahead-log`.

**Rejected.** Setting the store aside loses what can still be read, on every server if their disks all lied about a sync. Abstaining at the next height stops a network that needs this signer.

**Left.** `synced` is not synced, so after a power cut a loss at the very end may raise no alarm; the vote is safe all the same. A signer that is restored with its memory [cannot know](../restores-that-cannot-be-told.md).
