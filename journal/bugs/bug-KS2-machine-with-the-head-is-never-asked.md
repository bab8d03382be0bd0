# KS2: servers from snapshots forked the log where they could have known better

**Found by** a review of the journal, by a model.

**Showed as** a rival block and a lost revocation after every server came back from a snapshot.

**Cause.** [The argument](../restores-that-cannot-be-told.md) that a snapshot looks like a power cut was taken to cover three cases that it does not.

| Case | Fix |
|---|---|
| A machine with the head runs and can be dialled, but is not among the 100 that are asked | Signers that mostly start together ask every machine. |
| It answers a poll with its stored head, though it has verified a later one | Its answer says so, and it is dialled all the same. |
| The snapshot is a copy of files, as by `cp`, `rsync` or `tar` | `held-a-log` and `data/synced` hold their own time of birth, which no program can set. A copy counts as a restore, so every machine must vouch. |

**Cost.** After most signers start together, sealing waits for every machine's turn. That took up to 80 s for 40,000, [and now 20 s](bug-7.27-joint-start-takes-over-a-minute.md). Denials do not wait.
Signers that are all moved by copying their files wait for every machine, or for `recover`.

Two dials at a time into a depot would have taken two minutes for 1,000 machines that are off. A dial now counts against its depot's line by the share of earlier ones that found an agent.

**Tests.** `TestSignersThatStartTogetherFindTheOneRunningMachineWithALaterHead`, `TestADepotThatIsOffIsAskedInSeconds`, `TestAMachineThatReportsLessThanItKnowsIsStillDialled`, `TestADirectoryThatWasCopiedCountsAsRestored`, `TestAStoreIsToldFromItsCopy`.
Scripts: `forks/snapshots-of-all-servers-lose-revocation`, and `forks/images-of-all-servers-lose-revocation running`.

**Left.** An image of the disk, while every holder of the later head is off or out of reach: the last script without `running` is an expected failure.
