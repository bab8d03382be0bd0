# 9.5 A rush of new callers leaves exchanges late (open)

**Found by** the lab's `rush-small`, run by a model.

**Does the load fit?** There are 2,400 exchanges a second among 12,000 machines, with a Zipf exponent of 2. The busiest machine gets 61% of them, so it starts with 1,460 new callers a second.

| Work | Cost | Cores |
|---|---|---|
| The busiest machine's calls | 1.4 to 2 ms each | 2.0 to 2.9 |
| Both ends of every call, if all are new and a caller costs as much | About 3.6 ms each | 8.6 |
| 3,600 machines that replay 6,000 updates each | At 50 µs for a signature, 1,080 s | 36 for the 30 s, unless they skim |

So the scenario as a whole does not fit 32 cores, but the rush alone does. A machine with one core cannot take it, and one with four should: it serves about 1,820 a second.

**The rush alone still fails.** With `"lag": []`, on an otherwise idle 32-core EPYC VM, 7,794, 3,681 and 1,383 of 72,090 exchanges were late. The runs' cores waited 204, 136 and 45 s for their host, in the same order.
The ten that each run listed were for the busiest machine, and due between 2 and 6 s. Every machine reached the head, and no other promise broke. By the sums above this is a bug.

**Not found.** Why. That machine shares a worker process, its collector and its turns with many others, and an earlier profile gave that process 1.1 cores. Whether the lab or the agent is at fault was not settled.

**Nothing collapses.** One agent on one core, offered 1,950 calls a second, served 667, 747 and 724. New calls were quick again 0.56, 0.61 and 0.44 s after the load fell.

```console
$ go test ./internal/role/agent -run - -bench 'Rush$' -benchtime 1x -cpu 1 -calls 1950
```

**Also measured.** One TCP stream over a TUN device, as medians of nine alternating runs: 507 MB/s against bare wireguard-go's 628, or 81%. 0.7.0 got 514 against 625, or 82%, on the same VM.
