# A server's new callers, and its memory for each peer

**The problem.** 0.9.1 served 1,650 new callers a second on four cores, of a roofline of 7,000. A peer took 51 KiB, and a fast transfer 200 MiB.

[Callers in hand](callers-in-hand.md) has later work. **The targets for new callers and for memory are missed.** [The manual](../docs/performance.md#one-busy-server) has the figures from a quiet host, as does [the section on a long rush](#a-long-rush).
The other figures here are from a shared VM with a load average of 95 to 445 on 32 cores, where even 0.9.1 served a fifth of its known rate. `bench/loads` has the loads.

## Where the time goes

This is a profile of a rush, after the change of library and before the others.

| | Share |
|---|---|
| WireGuard's handshake and its record of the peer | 34% |
| The agent's one loop | 33% |
| Of that: making Answers; reading Confirms and running the gate; sending Answers and "busy" | 8%; 10%; 9% |
| Garbage collection | 6% |

Both WireGuard libraries use `x/crypto/curve25519`, which derives the public key again for each shared secret. So a caller costs nine multiplications where five would do. Neither lets its user choose another X25519.

## The library

| Option | |
|---|---|
| Upstream wireguard-go | Each packet takes a buffer of 64 KiB, and each peer two queues of 1,024. Both are constants. |
| Tailscale's fork of July 2026 | The same constants. |
| **Tailscale's fork of December 2026**, which tailscale.com v1.106.7 requires | Packets share slabs, and the queues have options. It does not follow a peer that moves, so `tunnel/roaming.go` does. |

With eight streams on two cores, the peak fell from 200 MiB to 67, with inbound queues of 64 and 32 batches. With 32 and 16 it is 63 to 65, of which 44 are pages of the program's file.
In one pair of runs the streams reached 4,084 and 2,956 Mbit/s, against 3,143 and 2,628 for 0.9.1. Later runs of the new version gave 2,163 to 3,435, so this host cannot show a difference.

## Memory for an idle peer

With 10,000 peers, in KiB for each:

| | |
|---|---|
| The stacks of WireGuard's two goroutines | 8 |
| Its outbound queue of 511 batches (9.3 with 1,024) | 4 |
| Its two lists for a batch of 63 (6.3 with 128) | 3 |
| Its keys, timers and other queues | 5 |
| The tunnel, the contact and the gate | 3.5 |
| Resident, with the collector's slack | **29 to 33** |

The target of 16 is below what the library alone needs for a running peer, and a stopped peer loses its session.
The outbound queue could shrink to about 1 KiB if a peer's packets waited in the tunnel. That needs a second account of what WireGuard has dropped, for a tenth of the memory, so it was not built.

## Callers

- **Turns in place of rests.** Callers had the loop for up to 32 ms, and then left it for 2 ms. Now they have 2 to 8 ms, and then go to the back of the loop's queue. No timer is involved, so a callee whose timers are late no longer turns callers away.
- **Batches.** The Answers and Confirms of one turn are computed on all the cores, while the loop waits. Workers that run beside the loop would need a state for each half-made Answer, and a second look at the view.
- **"Busy" only after 50 ms of queue.** Before, any queue at all sent one for each Call.
- **768 Answers in one round trip.** The first version had no such limit. It answered its whole queue whenever the Confirms ran out, and the callers behind those waited for over a second untold. The existing test of three times the load caught that.
- **A receive buffer of 2 MiB on the port for Calls.** With 20,000 callers at 6,000 a second it dropped nothing, where 0.9.1 dropped 6,116 datagrams.

In the simulation, a callee that is offered three times its load serves 957 of the 1,000 that fit. What each change gains alone on real cores is unmeasured.

| 20,000 callers on the shared VM, one run each | Offered a second | Served in 25 to 31 s | Best second |
|---|---|---|---|
| 0.9.1 | 4,000 | 5,067 | 1,096 |
| Before these changes, two runs | 4,000 | 3,971; 20,000 | 1,140; 2,361 |
| The fork alone | 4,000 | 9,667 | 1,392 |
| With turns and batches | 4,000 | 6,494 | 1,240 |
| 0.9.1, and then all changes | 6,000 | 8,803; 14,064 | 1,516; 2,387 |

With all changes, 10,000 callers at 3,000 a second were served at 2,237 and 2,032 a second, with one contact each and 1.5 ms of processor time.
With the server on one core and the callers on three, it served 753 a second of 800, and 656 of 2,400, in one run.

## A long rush

Those runs were too short. With 39,000 callers the server collapsed, also on a quiet host with eight cores for the callers, of which they used under four.
Each waiting caller asked again about twice a second, and the loop said "busy" 31,000 times a second. That took three quarters of its time. The simulation had missed it, since sending costs nothing there.

- **"Busy" is made and sent off the loop,** by one goroutine with a bounded queue. So it costs a core at most.
- **A caller that has been told "busy" directly waits longer,** up to 2 s where it was 1 s, and at least half of that. The callee answers its queue unasked, so a copy is only for a Call or an Answer that was dropped.
- Leaving callers untold would be cheaper. But while old agents are supported, an untold caller dials a link, which costs more. That was not built.

| Four cores, 39,000 callers, one run each | Offered a second | Served a second | Served in all | "Busy" |
|---|---|---|---|---|
| 0.9.1 | 6,000 | none after 5 s | 2,497 | 1,070,314 |
| Before | 3,000 | 516 | 19,608 in 38 s | 1,055,743 |
| | 6,000 | 381 | 11,828 in 31 s | 957,240 |
| | 15,000 | 283 | 7,699 in 27 s | 759,858 |
| Off the loop, with the pauses of 0.9.1 | 6,000 | 1,328 | all | 833,022 |
| And with longer pauses | 6,000, under a profiler | 1,534 | all | 430,694 |
| | 15,000, with four cores for the callers | 1,719 | all | 391,468 |

The best rate with 10,000 callers was 1,783. So these are 86% and 96% of it, against a target of 90%, and 74% with old callers.
The callers are `bench/crowd`, which keeps an agent's pauses but dials no link and asks no relay. Three or four rigs ran side by side on 32 cores.

The server now uses 3.4 of its cores. Of that, "busy" takes 17%, reading Calls 7%, WireGuard's multiplications 20%, the loop 18%, and faults on fresh pages 10%.
No single part is large enough to close the gap to 5,000 a second. On this host a multiplication takes 55 µs, and WireGuard's shared secret 111.

### A collapse in the lab

In `firm-shift`, nearly every new caller of the busiest server failed once it had 15,000 peers and 1,000 streams. Two faults feed that, and neither has been timed alone at that size.
The server checked and declined every ring, which it now rations. And for each handshake through a relay, the lab's tap tried the keys of all the server's peers.
That took 7.9 ms with 15,000 peers, under a lock that the tunnel's reader and the agent both need. Slow calls go through relays, so this feeds itself. The tap now tries the likely key first, in 2 µs.

A real agent had the same load twice on the shared VM: 15,000 peers, 1,000 streams, a rotation and 284 new callers a second. It served all 7,000 new callers.
At a load average of about 100 they waited 2.5 s at p99, and `rotate` took 25 s. At about 180 they waited 12.5 s, and `rotate` passed its timeout of 30 s.

## Silent connections

A ping every 2.5 s was 6,300 a second for 20,000 connections. The pause now grows to 25 s, which makes 820 a second. The price is that an end which only waits notices a restart of the other up to 25 s later.
WireGuard acknowledges a reply after 10 s, which would halve a radio's silence, so the tunnel sends that keep-alive at once.

**It still misses its target.** Over 120 s with one round of new sessions, the server took 0.46 cores and 1,206 MiB, against a target of 0.1 and 500. The report for 0.9.1 has 0.63 and 2,300, on another host.
All sessions were renewed within 50 s, and WireGuard demanded 9,961 cookies. Renewals pass through its own queue, where each may hold a slab of 128 KiB, and their arithmetic grows each peer's stacks. That is the next thing to profile.

The load had a fault of its own at first: its callers sent no keep-alives, so the server began a handshake with each after 15 s. The runs at 4,000 a second above include that.
