# Trimming a machine's work for a denial

## The problem

`firm-day-fifth` was [slower than on 0.9.1](cost-of-0.10.md), and a sample's longest wait was for a processor. A denial makes some 290 machines of each core runnable within 40 ms,
so each microsecond of one machine's work delays the last by 0.3 ms. The profiles had no large waste. They had many cold reads: a machine that has been idle finds nothing of its own in the caches.

No change here alters a message, a write or a check. **About half of the gap to 0.9.1 is closed, and the aim is still missed.**

## The result

Three builds ran in turn on one VM of 32 AMD EPYC cores. The scenario was `firm-day-fifth` cut to 25 s and a history of 45,000, with one revocation a second.
Every run is given, in order, and every promise held. Times are in milliseconds. The cores together waited 67, 2 and 1 s for the hardware in the runs of 0.9.1, and 32, 12 and 2 s in the pairs of the others.

| Build | `enforced_ms` p50 | p99 | max | `cpu_ms` | Waiting for a processor, in the first 90% |
|---|---|---|---|---|---|
| eeeccb59, which is 0.9.1 in its own lab | 75, 62, 63 | 139, 113, 113 | 173, 142, 134 | 26.6, 24.0, 23.5 | not traced |
| 28bf71ef, before | 77, 75, 75 | 185, 163, 196 | 296, 241, 248 | 30.7, 29.2, 29.0 | 23, 21, 22 |
| 72c2b164, after | 69, 74, 67 | 139, 180, 123 | 194, 232, 165 | 28.1, 29.2, 27.5 | 17, 21, 16 |

The second pair shows no gain. With 25 revocations, p99 is mostly that of the worst one. These runs include the two changes to the lab, and cannot part their gain from the product's.

## Each change

Two scaled-down loads were profiled before and after, once each, on four cores of a crowded host. The day had 1,000 machines of 10,000 and the first four changes. The peak had 600, no lag and no faults.
The host's load moved all times by up to a third, so each figure is a percentage of the time in signatures, which nothing changed. The rows overlap.

| Change | Measured in | Day | Peak | Benchmark |
|---|---|---|---|---|
| The overlay reads only a slot's location or standing, and no patch but its own (c20abeb5) | Reading the roster | 23 to 10 | 16 to 7 | `BenchmarkReadingASlot`: an entry from 1.5 to 0.8 µs, and a standing in 0.04 |
| | The relay's repair loop | 21 to 14 | 12 to 8 | |
| Taking a hold reads no entry, and the gate compares no heads if no peer is concerned (7cc2b99b) | Passing on, enforcing and queueing the write, with the first change | 41 to 31 | 24 to 19 | |
| | The gate's review | | 3.9 to 0.9 | |
| A finished write no longer posts a look for stranded links, which was two events for each denial (1d164ae8) | What follows a write | 10 to 7 | 6 to 4 | |
| Patches take their page's width, and not the widest possible (3a145420) | Editing the roster | | 4.9 to 4.4 | `BenchmarkChangingASlot`: from 210 to 150 µs, and from 73 to 38 kB |
| A frame of blocks is allocated once (a782374d) | Encoding frames | | 2.4 to 0.8 | |
| So are the history's peaks | Growing the history | | no gain seen | |
| **Lab:** the disk in memory does not look small writes up for sharing (3f6cd367) | Its writes | 14 to 9 | 10 to 5 | `BenchmarkWritingInPlace`, whose caches are warm: no gain, and twice the garbage |
| **Lab:** a shaped stream takes a small write without its pipe (72c2b164) | | | | `BenchmarkFanningOut`: 16% less processor time |
| All | The whole worker | 723 to 676 | 533 to 484 | |

## What was not changed

- **Growing a timer's stack before its callback.** Moving stacks takes 2% of a worker at the full peak, mostly on timers' new goroutines. Growing each stack at once cost as much as it saved, in one disturbed run.
- **Writing the tmpfs copy later.** It follows a denial by 20 ms, and so competes with the neighbours' enforcement, for about 30 µs a machine. A longer wait would lengthen the time in which a damaged disk
  and a restart lose a denial, and a machine with its own processor would gain nothing.
- **Signatures** take 19% at the full peak, nearly all in the batches of blocks. A machine still checks each hold again in its block, since a verifier remembers no verdict.

## Wrong guesses

- **Doors' shouts seemed to feed the backlog.** On a starved host each machine got 1.2 shouts for each denial. At the full peak, hearing all datagrams of denials takes 1.2% of the time.
- **Duplicates seemed dear.** A machine gets about three copies, and already drops the later ones before any signature.

## What stands in the way

- The signature is now about 40 µs of the 90 in the callback that takes a denial, and the kernel's sending about 19. The rest of a machine's cost is in receiving, the two writes and Go's scheduler.
- The machines have 28 cores, where those of 0.9.1 had 32. By arithmetic that is 2 of the remaining 4 ms at the median, and 5 of the 10 at p99 in the quietest round. [The one test of that](cost-of-0.10.md#the-lab-or-the-product) was too noisy to show it.
- `cpu_ms` includes the processes of the relays and the data centre, which 0.9.1's lab did not have. An almost idle one used 2.3 s in 50, and ten would add about 2 ms to each machine in the runs above.
