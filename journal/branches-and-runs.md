# A head says which branch it is on, and the log supersedes a lost one

## The problem

A jump checked a head's seal, but not that the head descends from the machine's own. `Supersedes` guessed from dates and sequence numbers, which rotations
and departures lack. Five outside cases showed a lost branch taking back a revocation, or a wrong clock stranding a machine. Nothing ever brought a lost revocation back into the log.

`TestG5TheFleetComesTogetherWithTheRevocationsOfEveryBranch` restores every server while some machines are off. The code before this change fails all 40 seeds: in each a machine
is still on the lost branch after a minute, and in 2 a machine also lets a revoked one back in. All 40 pass now.

## Proving descent

| Option | Verdict |
|---|---|
| A Merkle accumulator of all headers | Exact, but the source must give a path to the asker's height. Machines keep no history, so only servers could serve a jump. |
| Each joint start opens an epoch | Trails already prove epochs. But a new epoch voids open proposals, and adds a checkpoint of 2 kB to every proof for ever. |
| A counter of restarts | Both branches would pick the same number. |
| Runs, named by signers' nonces | Chosen: 28 bytes for each run, and no proof beside the checkpoint. |

Who owes a nonce took three tries.

1. *Only signers that start together.* The debt must then be on disk, or three restarts in turn clear it before any block. And a run must begin on one signer's word, so one stolen key could push every real run off the list.
2. *The same, but a run needs more starts than the tolerance.* One liar and one signer that caught up from the others then seal a block that has a single start, and so no run.
3. *Every start owes a nonce, and a run needs more than the tolerance.* After a restore of all, any quorum has more honest signers than the tolerance, and each insists on its nonce. Nothing is stored, and a thief begins no run. Chosen.

The nonces ride in an annex after the block's entries, and are no kind of update. A block of its own after each power cut would fork the log at once, even if the holder of the later head came back a second later.
An update would have needed a case in every reader of the log.

A run also names its parent block. Restored signers may seal a block from a lock in their images without judging it, so one block can differ inside a run.

## Superseding

| Option | Verdict |
|---|---|
| The operator runs `recover` | Allowed by the design. But a machine on a lost branch would miss every revocation until someone acts, which is worse than the old guess in the common case. |
| One update that carries the rival's roster | 2 MB at 40,000 machines, and over the cap of a block. |
| Voters judge the block by a roster that they have fetched | A signer that says that it is ready and then refuses stalls sealing. |
| Ordinary approved revocations, and then a quorum's votes in the annex | Chosen. The block proves itself, and nothing waits for the roster. |

The superseding head must be higher, because every store assumes that heights rise. Skipping heights would touch the voter, the ledger and the feed. The leader seals empty blocks instead,
which costs one seal for each block by which the lost branch is ahead. That was not measured for a long branch. At 100 ms a seal, 10,000 blocks would take 17 minutes.

**Nearly missed.** If any sealed rival were superseded unasked, thieves with the keys of long-retired signers could forge a branch with an empty roster, and the current signers would revoke the fleet.
So current signers with more votes than the tolerance must have sealed the rival.

**A wrong guess.** After blocks failed to fit, a machine at first asked for checkpoints and took whatever the lineage allowed. That moved it to a rival which lying signers had sealed inside one run,
and `TestRivalSealsRaiseAnAlarmWithEvidence` failed. After such a failure it now takes only a head that supersedes its own.

## Not done

- **Crossing unasked to a descendant whose blocks nobody has.** It would end every token and leave a gap in the history for good, although the operator may only have restored the wrong backup.
  The servers still stop and ask for `recover`, so the plain `restored-fleet-with-read-only-disk-stops` stays open.
- **Withdrawals of tokens on the lost branch** are not in a checkpoint, so they cannot be repeated.
- **The fork alarm stays on after a branch is superseded.** If superseding ended it, a stolen quorum could silence the evidence against itself. [A later check](check-branches-and-restarts.md) ended the alarm, and kept the evidence.

# The wait after a power cut ends after 20 s

Signers that start together waited without a limit for machines in most depots, so a power cut at night stopped sealing until someone ran `recover`. A fork was the end of a network then.
Now it heals, so the wait for those depots ends after 20 s. Restored signers keep the full wait, and so does a network that has not switched to version 3.

A hard limit of 20 s came first, so that a depot on a thin line could not hold the signers for a minute either. It ended a sweep of 400 machines before the one running holder of a later head had been dialled,
and `TestSignersThatStartTogetherFindTheOneRunningMachineWithALaterHead` failed. A fork that asking would prevent is worse than a minute's wait, so the limit now gives up only the silent depots.

The cost: servers that come back from an image, while the holders of the later head cannot be reached for 20 s, now fork the log where they used to wait. That loses the branch's admissions and token withdrawals.

The plan expected this to delete half of the start-up check. It deleted nothing. A restore still needs the dialling, the polls and the approved end of the wait. The memory of what a signer has held
is evidence of a loss, and to ignore that would give up blocks knowingly. The check moved to `role/signer/startup` instead, where it holds no key.
