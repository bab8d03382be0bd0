# What the peaks wait for

This continues [late-exchanges.md](late-exchanges.md). **`peak-fifth` still breaks P2 and P6, and its p99 is five to six times the target.** It has about a third as many late exchanges as before.

## Method

A temporary patch logged each machine's frames, dials and datagrams, and took a profile of each phase. It ran on 4,000 machines with 750 joins and 900 revocations, on 16 cores of a busy host.
Late exchanges were read line by line. That host's load moved between 40 and 170, so **only the change for the rush has a gain of its own**. The others were timed together, on a quiet host of 32 cores, with profiling on.

## The feedback loop

1. Between 26 and 29 s the joins, the restarts and 98 denials fill the host. One hop between two machines then takes 0.1 to 0.3 s.
2. Replay is the work that waits, since the lab gives it turns. A leaf waited up to 13 s for one, and each level of a tree waits again.
3. The log grows by about seven blocks a second. A machine that is 256 behind jumps to a checkpoint, and then has no blocks for its children. In two runs, half and three quarters of the jumps during the load were shorter than 256 blocks.
4. A jump costs about 300 requests and a copy of the roster. Meanwhile the machine fetches and stores evidence, and its calls become links. Little of that takes a turn, so replay gets still less.

| Share of the processor, in % | `peak-fifth`, three runs | `firm-peak-fifth` | `rush-small` |
|---|---|---|---|
| Signatures, in any of the work below | 21 to 25 | 24 | 18 |
| Replay, without the later slices of large blocks | 17 to 21 | 24 | 16 |
| Denials that came by datagram | 8 to 9 | 7 | 3 |
| System calls, likewise in any work | 9 | 12 | 13 |
| Taking chunks | 5 to 7 | 1 | 1 |
| The store | 4 to 5 | 3 | 2 |
| The collector's workers | 4 to 5 | 2 | 4 |
| WireGuard's key agreement | 3 to 4 | 4 | 9 |

No single cost is large enough to end the loop.

## Why exchanges were late

| Cause | Longest wait seen | Change |
|---|---|---|
| A newcomer's page stood behind 750 kB of its first roster, on the same link | 5 s | The page goes first. |
| A machine with late timers allowed its sources up to 20 s more, also for a page that traffic needed | 8 s | For pages the allowance is 0.3 s at most. |
| A parent that lacked a newcomer's block hung up on it, it seems at the limit of 64 withheld frames | 2 s | The limit is 512. That in bytes is the same. |
| The timers that end a survey, and that dial after a decline, waited behind blocks | Over 5 s, and 0.8 s | The survey ends by the clock, and the dial is made at once. |
| A machine looked for other sources while blocks lay unread | Not measured | Those count as a supply. |
| **A busy callee spent its own share of the loop on opening Calls.** It answered 1,500 a second, and read 200 Confirms. | 7 s | Opening is charged to the callers. Half of `rush-small` went from 938 late to 63, in one run each. |

## Results

Old and new ran alternately. Times are in seconds.

| `peak-fifth` | 40bbdee6 | With the changes |
|---|---|---|
| Late, of 78,500 exchanges | 9,019, 3,656, 5,350 | 5,041, 1,395, 1,649 |
| Checks of P2 broken, of about 20 million | 1,489,897, 65,454, 63,488 | 1,136,974, 236, 16,715 |
| `enforced_ms` p99 | 22.5, 5.9, 5.0 | 6.1, 4.8, 6.1 |
| `enforced_ms` max | 54, 45, 29 | 40, 20, 28 |
| `recovery_ms` max | 86, 59, 67 | 74, 45, 60 |
| Processor time of a machine, ms | 326, 253, 270 | 280, 244, 259 |

Other tenants took 109 processor-seconds from the very first run. The new side also appended denials to the tmpfs copy while a machine has evidence, which took those writes from 1.8 to 3.8% of the profile down to 0.5 to 1.2%.
The old side is worse than 7ff692ea was in the earlier comparison. Whether the host, the profiler or the code explains that is not known.

| One run each | 4782eb11: late; p99 and max in ms | a8af0b18 and the change below |
|---|---|---|
| `peak-fifth` | 3,668, and P2; 5,583, 32,342 | 640, and P2; 4,559, 18,366 |
| `firm-peak-fifth` | 8; 358, 9,167 | 2; 316, 6,246 |
| `rush-small` | 2,426; 239, 2,051 | 661; 189, 1,079 |
| `steady`, cut to 24 s and 45,000 updates | 0; 471, 892 | 0; 519, 1,282 |

That change takes a roster's manifest at once unless its checkpoints still wait, which spares a jump one turn. It is not in this release, since it was not timed by itself. `steady` is within its range below.

## The other misses

| Scenario | Result | Why |
|---|---|---|
| `firm-peak-fifth` | Meets the p99 and the recovery. Misses the max of 3 s, and P6. | It uses under 60% of the host. The late exchanges were due at 31 to 32 s, near the freezing of the relays. They and the max were not traced. |
| `rush-small` | Meets the p99. Breaks P6. | One machine gets 1,460 calls a second while it is itself starting. At half size its loop finished 250 to 1,000 contacts a second. |
| `backlog-then-burst`, 8 busy cores | 2,923 of 12,740 late; p99 10.2 s, and 2.9 s for single revocations. No gain. | It keeps about six cores busy from 25 s on, and only 85% of updates are replayed, which suggests the same loop. Signatures take 18%, system calls 12% and handshakes 4%. The lines' queues were not measured. |
| `signers-return`, 8 busy cores | Promises kept; p99 595 ms | The slow revocations are those from 28 to 37 s, while the backlog of 22 s spreads. Signatures take 20% and system calls 13%, of about two cores. So the lines are the likelier cause. Nothing was tried for it. |
| `thin-link`, 8 busy cores | Promises kept; single revocations 749 ms at p99 | It had 711 on four cores. The old code was not run beside it. |
| F6: a quarter of `peak-fifth`, 60 s, 3 busy cores | Collapses: 9,676 of 14,672 late, and P2 broken | **Replay gets under 1% of the processor.** Denials take 22%, the store 12%, collection 9%, taking evidence 7% and handshakes 5%. |

For F6, a worker's two goroutines that give turns compete with the readers of a thousand machines. A real machine queues replay with its other work, so this run measures the lab's scheduling as well as the product.

## The lull stays

On the shortened `steady`, alternately, p99 was 501, 419 and 564 ms with the lull, and 630, 579 and 569 without. Processor time and `revocation_ms` were the same.

## Wrong guesses

- **That handshakes starve replay.** They take about 2% of a traced peak, and 5% under F6. So slow calls were not given a longer lead.
- That the lab's turns lose much by waiting for a machine whose loop is busy. Handing the work to that loop still broke P2, in one run on a busy host. The lab is unchanged.
- That half of the machines need 50 GiB. One worker then collected without pause, and 549 exchanges were late, against 64 with 64 GiB.
