# A server's new callers, and its memory for each peer

**The problem.** 0.9.1 served 1,650 new callers a second on four cores, of a roofline of 7,000. A peer took 51 KiB, and a fast transfer 200 MiB.

**The speed targets have not been measured on a quiet host.** Every figure here is from a shared VM with a load average of 95 to 445 on 32 cores, where even 0.9.1 served a fifth of its known rate.
One attempt on a quiet host gave nothing: it ran four rigs at once with a limit of 32 s each, and every one passed that limit. `bench/loads` has the loads.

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
At 6,000 a second they were served at only 524, and each made two contacts. The callers had two shared cores, which is too few for that rate, but **a collapse of the server has not been ruled out.** Run that case first on a quiet host.
With the server on one core and the callers on three, it served 753 a second of 800, and 656 of 2,400, with one contact each. That is 87% at three times the load, in one run. The rest goes to saying "busy" five times to each caller, which a longer pause at the caller would cut.

## Silent connections

A ping every 2.5 s was 6,300 a second for 20,000 connections. The pause now grows to 25 s, which makes 820 a second. The price is that an end which only waits notices a restart of the other up to 25 s later.
WireGuard acknowledges a reply after 10 s, which would halve a radio's silence, so the tunnel sends that keep-alive at once.

**It still misses its target.** Over 120 s with one round of new sessions, the server took 0.46 cores and 1,206 MiB, against a target of 0.1 and 500. The report for 0.9.1 has 0.63 and 2,300, on another host.
All sessions were renewed within 50 s, and WireGuard demanded 9,961 cookies. Renewals pass through its own queue, where each may hold a slab of 128 KiB, and their arithmetic grows each peer's stacks. That is the next thing to profile.

The load had a fault of its own at first: its callers sent no keep-alives, so the server began a handshake with each after 15 s. The runs at 4,000 a second above include that.
