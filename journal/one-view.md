# A machine enforces one view, and its disk follows

## Problem

In 0.5.0 one thread verified, enforced, wrote and relayed, and sync went on from the stored head. Each of these was reproduced on it:

| Fault | Result |
|---|---|
| One fsync hangs for 70 s | A revoked peer passed traffic for 68 s, with no alarm. |
| A full disk, and 3,000 joins | The machine fetched the same 512 KiB again and again. A later revocation took 36 simulated minutes. |
| A relay's disk refuses writes | It forwarded nothing and still sent signs of life. Its depot waited up to 13 s. |
| A notice arrives | Four fsyncs came before the tunnel closed. |

The tests missed the second because their stand-in coordinator sent any number of blocks in one answer.

## Running writes off the loop

[slow-disks.md](slow-disks.md) had turned this down, because a seed would no longer replay. That was wrong. `Env.Beside` is a goroutine on a host, and a
coroutine in the simulation, where a slow sync suspends only the write and a crash can fall inside it.

## What the writer holds

Decided by reasoning; only the last was built.

| Option | |
|---|---|
| A queue of writes | It grows for as long as the disk is away, and a slow disk falls ever further behind. |
| One write of everything that has changed | Bounded, but a head's report waits for every cache, and one file's error hides the rest. |
| **A mark on each file, and files take turns** | Bounded by the number of files. Turns keep a run of heads from holding up a key. |

Order between files is then no longer given by the order of calls, so each need is stated:

| This | Only after |
|---|---|
| A head is written | its re-vouches, and the height that a damaged file showed, are in their files |
| A notice leaves its file | the head that settles it is durable |
| `keys` marks the notices | their file is durable |
| A key is submitted | it is in the last keyring that was written |
| The old key is erased | a durable head is at or above the one that showed the new key |

The last used to be "the stored head is the verified one", which may never hold on a slow disk under load.
Clones are now judged when the head is verified, and not when it is stored, so that a slow disk cannot make one pass for a restored disk.

A head costs 0.052 ms against 0.047 ms in `BenchmarkHead` (medians of three on a busy host; the ranges overlap).

## Asking after a start

A start costs one more link, to a random machine, which is closed once that has answered. More are asked only while traffic waits.
Asking only at the first traffic would save that link, but would put the wait on some later exchange instead of into the first two seconds.

The two answers are counted for each peer, without that peer's own. Leaving out only the contact's link is not enough:
the random machine may be the revoked one.

## What went wrong on the way

A stopping host waits for the write under way, and the tunnel is closed after the host. With a hung disk the tunnel would have run on with nobody
to enforce anything. The agent now removes its peers before it ends.

## What is left

- The start itself reads and syncs on the loop. Nothing passes until it has.
- WireGuard does not wait for the agent, so live peers' packets pass between a wake and the agent's next look, up to 0.5 s after a suspend.
- A hung disk keeps nothing, so a restart then has only the two answers to go by.
