# Sparing an idle machine's flash

**0.10.1 deleted the shared writes,** because they [broke P3](bugs/bug-doubts-1-idle-head-goes-back.md). The argument below that a power cut looks like a late block was wrong: the machine may have passed that block on.

## The problem

At 10,000 blocks a day an idle agent wrote 64 to 94 MB a day. The target is 20, with no promise weakened. **It is missed.**

A sync rewrites at least one page of 4 KiB. So one sync for each block costs 41 MB a day whatever the format, and only fewer syncs can help.

## What was built

- After five minutes without judging a peer, a machine lets blocks that only admit or rotate strangers share one write, at most 50 s after the first was made. Anything that would show or use the head writes it first.
  A power cut then leaves a machine that cannot be told from one that got those blocks late, which P2 allows.
- One write of several blocks keeps only the last seal, as a replay does.

`bench/loads/idle` measured one real leaf with a roster of 40,000, by the kernel's `write_bytes`. That counter leaves out the file system's own journal. The host was busy, which does not change bytes.

| | MB a day |
|---|---|
| A sync for each block, over 270 s | 81 |
| Shared writes, over 360 s | 33 |
| The same in another run, over 120 s | 18 |
| The pages that its system calls touch: 3,444 bytes of blocks and the note of the height, every 52 s | 19 |
| Rewriting the snapshot, which no window held. This is computed from 574 bytes a block. | 11 more |

So a day costs 30 to 45 MB. The counter's spread is probably the kernel charging for a whole large folio, which was not confirmed. The two changes were not measured apart.
Each revocation still costs up to four pages.

## Power cuts

Four real machines stood idle for 330 s, while another rotated. Each was then killed and lost its copy in memory.
Those that had answered `status` or `fleet` came back at the head that they had reported. The other two came back one block lower, and with every server down they accepted the replaced key.
One of those had passed the block on, which writes nothing. A refusal does write it (`TestAnIdleMachineStillRefusesAReplacedKeyAfterAPowerCut`).

## What would reach the target, and why it was not done

| Option | Saves, computed | Cost |
|---|---|---|
| Wait five minutes | 11 MB | After a power cut, a machine could accept a key that was rotated out more than P2's minute ago. |
| Note the height less often | 7 MB | Damage to the last records could go unnoticed, and the machine would start at a lower head. |
| Let the blocks grow to twice the snapshot | 9 MB | A start replays four times as many, on the slowest processors. |
| Write sectors of 512 bytes directly | Most, by the counter | None is saved on flash, whose pages are larger. |
