# A revocation on a crowded host

`steady` on one host should have a p99 of 206 ms, twice [the floor](roofline.md), and cost a machine 16 ms. **Both are still missed,** by four times and by half.

## Result

Three alternating runs on 32 cores, with profiling on and a history of 45,000 updates. The floor's p99 there was 103 ms.

| | 4f6dd381 | 37a0913a |
|---|---|---|
| `enforced_ms` p50 | 221, 235, 234 | 199, 221, 211 |
| `enforced_ms` p99 | 1,760, 1,366, 1,321 | 827, 726, 823 |
| The first revocation's p99 | 512, 785, 761 | 520, 597, 752 |
| `revocation_ms` p99 | 14,163, 14,123, 11,821 | 10,739, 11,476, 9,650 |
| `last_payload_ms` p99 | 570, 845, 636 | 356, 458, 367 |
| `machine.cpu_ms` | 25.8, 25.6, 25.6 | 23.3, 24.7, 24.6 |
| Promises | P6 broken in each | All kept |

Other work landed between the two commits too. The first revocation is quicker than the run's p99, but takes 1.0 to 1.5 times the median revocation's.

## Why it is missed

With all 32 cores busy, a signature takes 52 µs, where it takes 24 alone. The load then needs about nine tenths of the host, so any extra work queues for a long time.

| Work | Share | For each machine and denial |
|---|---|---|
| Blocks: signatures | 22% | |
| Blocks: applying and hashing | 11% | |
| Denials: signature | 7% | 53 µs |
| Denials: sending, reading, decoding, indexing and enforcing | 12% | 92 µs |
| The store, for both | 7% | |
| Frames on links: blocks, summaries and repairs | 13% | |
| Timers, the scheduler and the collector | 15% | |
| Contacts and WireGuard | 6% | |

The floor spends about 70 µs on everything. The denial's path has no hot spot left: its time is the first touch of several dozen small structures, each cold in the caches.
The signatures alone take 7 ms of the 16.

## Each change

These are single runs of 10,000 machines on eight cores for 20 s, on a host that other work shared. Three of them were traced with `perf`. None was repeated, so small differences mean little.

| After | p50 / p99, ms | Processor, ms | What the profile showed |
|---|---|---|---|
| Nothing (4f6dd381), without `perf` | 165 / 659 | 14.4 | |
| A cheaper memory disk, no garbage for datagrams, and the lull | 171 / 701 | 14.8 | Replay takes about 5% of the cores while a lone denial spreads, and 21% over the run. The lull was not timed by itself: its control ran on a disturbed host. |
| The tmpfs copy follows the disk's write, and alarms are not reset | 169 / 780 | 14.7 | The scheduler and timers fell by 21 µs a denial, and the writes rose by 9. No gain in time stands clear of the noise. |
| The whole host pays for a worker's collection | 151 / 445 | 14.2 | The tail had been the workers that were collecting. Each lost half of its time for two seconds. |
| A leaf sleeps until its turn, without `perf` | 146 / 387 | 13.3 | |

So the largest gain came from removing an artefact of the lab. A real machine collects its own few megabytes. The collections still happen in the timed part, and count in `cpu_ms`.

**The lull** is the product's own priority. For 200 ms after a denial, a parent holds back its leaves' turns, its repairs and its shouts. Parents also begin their turns at random moments, where they had all begun with the same wave.
A lull of 250 ms was too long: the last denial of a burst put off the shout of the first.

**Wrong guesses.** One or two processors for each worker, in place of three, saved two fifths of the scheduler's time at most, and broke P6. Starting each run with an empty heap did not avoid the collections.

## A second search for processor time

It saved about 2% of `steady`, which is less than the noise between runs. What remains is signatures, and the number of times that a machine wakes.

The runs had 10,000 machines in 75 depots on eight cores for 20 s, once each, on a busy host. `machine.cpu_ms` went from 13.2 to 14.6 with the host's other load, whatever the code.
So the table gives each part's time in the profile for every 100 that the signatures took. The whole run is about 385 on that scale.

| Change | Part | Before | After | Kept |
|---|---|---|---|---|
| A shelf remembers the hash of each page's bindings, so a rotation or revocation hashes half a page | Closing shelves | 10.9 | 7.7 to 8.0 | Yes |
| The slots of a shelf's patches lie together | Reading entries | 7.2 | 6.2 to 7.3 | Yes, though the gain is not clear |
| A known denial is dropped before the roster is read | `Set.Add` | 3.9 | 1.2 to 1.8 | Yes |
| A datagram allocates one message, and not three | `onProbe` | 14.3 | 14.0 to 16.2 | Yes, though it gained nothing |
| A timer keeps its alarm while earlier timers come and go | Alarms | 5.1 | 4.4 to 5.0 | Yes, since the code is shorter |
| The goroutine that ends a write, or rings a timer, does the next write (678fcaab) | Scheduler | 36.2 | 37.4 | No |
| The journal's note is written with the denial, and not half a second later | Scheduler and store | 78.5 | 68.3 | No: p50 rose from 165 to 185 ms, and the whole run took no less |
| No repair frame for a machine that was sent a datagram, to find the most that could be saved | Scheduler and links | 67.4 | 54.2 | No |

The first six were built together, and are told apart only by the profile. The last two were each added to that build.
A machine that fetches a page hashes its bindings again at the first edit. In the lab it may find that hash with the shared page, but no machine of `steady` fetches its roster except the newcomers.

**The repair frame stays.** Dropping it saves about 3.5%, where the guess was 7%. A leaf that has lost both datagrams would then wait for its turn, up to 4 s in place of 0.5 s.
An acknowledgement would cost the same wake as the frame. By the timers, about one frame in ten could ride with a turn's blocks.

**A wrong guess** was that hand-overs between goroutines make the scheduler's 8%. Sparing most of the store's changed nothing.

In those 20 s, with 20 denials, a machine did this:

| | Times |
|---|---|
| Writes: the journal, its note, the heads and the tmpfs copy | 67 |
| Wakes for datagrams. Of the 56 datagrams, 12 are shouts and 3 are pings or answers. | 34 |
| Wakes for frames: 16 for denials, 11 for summaries and 7 for blocks | 35 |
| Timers: 15 of the store, 11 that watch for sleep, 5 for links, 5 for pings and 4 for pulls | 46 |

Three changes are for other loads:

| Change | Before | After |
|---|---|---|
| The block of a large revocation is recognised by its list, with no look-up for each machine | 5.7% of a run that revokes 1,000 of 10,000 machines | 0.1%. The tail did not gain: p99 was 3.9 and then 4.6 s, and both runs broke P6. |
| A denial is appended to a tmpfs copy that has evidence | 2 to 4% of `peak`, with the rewrites for new evidence, which remain | Not measured |
| The inventory takes the denials' names from the set | 0.3% of `peak` | Not measured |

**An idle agent still misses both targets.** A real agent took 0.17% of a core and woke 31 times a second, in one run of `agent-cost` on the busy host. The target is 0.08%.
A simulated leaf moves 18.4 MB a day against a target of 10.5: 11.4 of blocks, 3.1 of beacons, 2.8 of summaries and 0.6 of datagrams. So only smaller or fewer blocks could meet it.

## The second copy in a depot

Commit 43f0b0b4 has the twin send its datagram after the lull.

| | At once | Delayed |
|---|---|---|
| 230 machines with two parents frozen (simulated, three seeds): the last machine | 2.2 to 2.7 ms | 202 ms |
| The run above: p50 / p99 | 146 / 387 | 144 / 408 |
| Sending, reading and decoding datagrams, for each machine and denial | 42 µs | 57 µs |

A copy that comes at once is read in the same wake as the first. A late one wakes the machine again, so it loses on both counts.

## How often leaves take blocks

| A round of | `revocation_ms` p50 / p99 | `enforced_ms` p99 | Processor, ms | Syncs |
|---|---|---|---|---|
| 4 s | 2,189 / 4,816 | 387 | 13.3 | 27 |
| 2 s | 1,831 / 3,639 | 440 | 15.5 | 31 |
| 1 s | 1,380 / 3,358 | 433 | 16.3 | 38 |

The round stays at 4 s. One second costs 23% more, which the full-size host does not have. The price is `revocation_ms` and `recovery_ms` of 4.5 s on a host with room, where 0.8.0 had 1.3 and 0.6.
Neither holds up a revocation or a call: the denial is already on the disk, and a leaf that needs a head asks for it.

## A thousand revocations at once

Parents now push a large denial whole, and signers check a proposal's names as one batch (35 to 13 ms each). `burst-quarter`, cut to 19 s, ran alternately on 32 cores. The target is 400 ms.

| | p50 | p99 |
|---|---|---|
| As it stays | 891, 500, 530 | 1,512, 1,057, 945 |
| With a head start for the denial (af3904b2) | 536, 507, 515 | 842, 838, 896 |

The first run was on a disturbed host. The head start held the block at the servers, and the tree's repair, for a second. It was removed because of thin lines:
there the revoked machines missed their block and went on dialling the replicas, 55 times where they had 15. Holding only the block (f7e2010b) failed in the same way.

A machine still spends about 1 ms on the denial, which is 300 ms on this host. Ed25519 hashes the list again for each approval, and the list is encoded four times. Gathering the approvals comes on top of that.

## The command

`meshlock revoke` should take 6 ms to the last packet, and was not changed. Starting and ending the program takes 5.9 ms at best, where a Go program that only dials a socket takes 2.0.
Package initialisers are 35% of that and the runtime's own start 14%. Most of the initialisers are libraries', so only a separate, small program could meet the target.
