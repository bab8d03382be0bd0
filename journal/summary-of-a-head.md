# A reserve of fixed size, and a summary of what does not fit

**Problem.** [The reserve](the-reserve.md) held a whole snapshot, so it had to grow with the roster, and a full disk cannot grow it. A machine whose roster outgrew the reserve
knew only the height that it had lost, and passed no traffic after a reboot. 0.8.0 had no such fault. The reserve also took 8 MiB on each of 40,000 machines, and each start read all of it.

| Option | Room at 40,000 | Verdict |
|---|---|---|
| A larger reserve | 16 MiB | Only moves the fault. |
| The reserve holds a jump from `heads` | 256 KiB | Stores the head itself, but only for about 2,000 changed entries. Kept as the first step. |
| The newest checkpoint, with the pages that have not changed | 5 KiB | A day's rotations change every page. Not built. |
| One bit for each changed slot, whose machine must then show a page as new | 5 KiB | Locks out every peer that has rotated and is behind. Not built. |
| Emptied slots, cut-offs and four bytes of each changed credential | 200 KiB | Chosen as the second step. |

No exact design is independent of the roster's size, since any subset of the keys may have ended. The summary needs 5 bytes for each slot where the reserve took about 210.
The journal keeps that room free, so it is 1 MiB at 40,000 machines. If newcomers outgrow it, their credentials' bytes are given up first, and those machines must show a page as new as the lost head.

The summary is 0.8.0's list of exclusions, whose reader and check had to stay anyway. It was dropped because it forgot replaced secrets, and could not show a peer its own rotation.
A summary now carries the newest checkpoint if the authority has changed, and the reserve covers a rotation that is in flight as the disk fills.

**Wrong guess.** That storing the head itself could replace the summary altogether. Room that is set aside is always finite, so something must happen when it runs out, and waiting breaks P6.

## Two waits that stay

**Servers that are restored under a running machine stop until `recover`.** The machine proves that later blocks were sealed. Going on without them would knowingly fork the log, and crossing to the machine's head unasked
would end every token and leave a gap for good, though the operator may only have restored the wrong backup. `restored-fleet-with-read-only-disk-stops` now requires the stop, its message, traffic meanwhile, and that `recover` keeps the later admission.

**Signers that start together ask a large depot on a thin line for up to a minute.** A limit of 20 s [missed a running holder of a later head](branches-and-runs.md). A test now holds the wait to its minute, and shows that a revocation is enforced during it.
