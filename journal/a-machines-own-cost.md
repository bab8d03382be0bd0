# A machine's own cost for a revocation

**Problem.** A revocation cost each lab machine about 800 µs and 3.4 syncs. In a profile with a roster of 40,000, signatures took 200 µs, the host with Go's scheduler 260, and the store 130.
The least that seems possible is about 120 µs and two syncs.

**Method.** 3,000 machines in 29 depots, 12 signers, memory disks, 15 revocations at one a second, on eight cores of a busy host. Each commit ran in turn.
The host's load changed processor time by more than most steps did, so the table also gives the time outside signatures as a multiple of the time in them, which no step changed.

| After each step, three runs | Processor, ms a machine | Outside signatures | `enforced_ms` p50 | p99 | Syncs |
|---|---|---|---|---|---|
| Before | 14.3, 12.3, 13.9 | 3.2, 2.8, 2.9 | 96, 323, 77 | 325, 1,061, 277 | 50 |
| Callbacks write (0bd220fd) | 14.0, 12.3, 16.0 | 2.9, 2.6, 3.2 | 94, 195, 106 | 260, 628, 372 | 50 |
| The reader runs the loop (4bba5f37) | 12.7, 13.9, 15.8 | 3.0, 2.7, 3.1 | 63, 150, 88 | 212, 812, 288 | 50 |
| One heap of timers (f0d8dcca) | 13.6, 13.2, 13.1 | 3.3, 2.4, 2.9 | 82, 223, 72 | 232, 560, 206 | 50 |
| The tmpfs copy appends (f4da3164) | 13.4, 13.1, 13.5 | 2.8, 2.3, 2.6 | 112, 220, 78 | 309, 612, 265 | 49 |
| Two syncs (39053224) | 13.8, 9.8, 13.1 | 2.5, 2.3, 2.7 | 104, 229, 74 | 276, 770, 220 | 28 |

The second runs were on an overloaded host, and the syncs are those of the others. Together the steps cut the time outside signatures by about 15%, and p99 by 15 to 27%. No single step's latency stands clear of the noise.
**The aim of 120 µs is far off:** the first and third runs fell by only 3 and 6%. Of the last commit's profile, signatures take 28%, system calls 14%, the scheduler 9%, and the overlay's pings and repair 9%.

## The host

- **TLS writes to memory.** A callback can then try the socket without waiting, and leave the rest to a goroutine. Writing through TLS to the socket would let a peer that stops reading block the loop.
- **`Send` waits for the end of its callback, and `SendFirst` does not.** So the frames of one callback still share a write.
- **Servers keep their goroutines.** Their callbacks wait for the store, which would hold back what they had sent.
- **A reader gives the loop away after 1 ms**, or a busy node would never read that link again. The first version also called the link silent while its reader ran a long callback.
- **One waiting datagram goes before each other event.** Letting all of them go first would let a flood starve the links.

**Wrong guess.** That removing hand-overs would remove the scheduler's time. It hardly fell: each message still parks a goroutine, and each timer still starts one.

## The store

The tmpfs copy compared each head's roster with the last, and rewrote all denials each time. It now appends blocks and denials.
Writing it on the loop would save a hand-over, but `/run` is on the real disk in many containers, and a revocation must wait for no disk.

`height` and its directory were synced after each revocation, so that a power cut which also ruined the end of `heads` would be noticed. The journal still has the denial then,
and a base that drops denials now names the height that settled them. By strace, a real agent makes two syncs on its disk for a revocation, where it made four.

| Adding 1,000 bytes durably (`BenchmarkAddingARecord`, four runs) | Processor, µs | Wall, µs |
|---|---|---|
| Open, append, open, `fsync`, as before | 102 to 131 | 335 to 508 |
| Held open, `fdatasync`, as now | 96 to 119 | 369 to 486 |
| In room that was written beforehand | 39 to 60 | 115 to 233 |

So holding `heads` open gains next to nothing, and preallocating would gain 60 µs a wave. That is not built, and nothing waits for that sync. A torn write in place can keep a record's end without its start,
and the reader, which searches damaged files for later records, could then take a member's chosen bytes for one with a huge height. It needs records that are bound to their file first.

## The gate

A denial or a block names its slots, so [`agent/gate`](../internal/role/agent/gate) judges only those. With 3,000 live peers that is 0.09 µs for a denial, against 444 µs for the walk (`BenchmarkDenialAmongThreeThousandPeers`).
The gate remembers the view of its last review, and walks every peer if anything has changed that the caller did not name.

## An idle agent

`e2e/outside/machines/agent-cost` measures one minute of a real agent with a TUN device. The first two rows are single runs, and the last is four. The target is 0.08%.

| | Share of a core | Wakes a second |
|---|---|---|
| Before | 0.35% | 63 |
| With the host's and the store's changes | 0.35% | 59 |
| With the next two | 0.09 to 0.13% | 17 to 21 |

The guess was that the protocol's timers cost the most. strace showed that the tunnel listed the host's TCP connections every 3 s, for which Linux walks its whole table, in about 8 ms. It now does that once a minute
while it has no route and no connection. wireguard-go also wrote to the device every second to see whether it was up. What remains is about two pings, marks or timers a second, at 0.4 ms each.
An agent with an open connection still pays for the listing. Memory is unchanged: 9 MiB of its own, and 28 MiB of the mapped program.
