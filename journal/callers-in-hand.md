# How many callers a server takes in hand

## The problem

0.10.0 served 1,783 new callers a second on four cores, and needed 18 to 73 s for a restart with 20,000. The targets were 4,000 a second, nine tenths of that under three times the load, and 5 s.

## Results

**The rate and the restart still miss their targets.** On a quiet host, alternately, 6b1af889 served 2,313, 2,250 and 2,486 callers a second, against 1,485, 1,999 and 1,897 for 0.10.0. [Performance](../docs/performance.md#one-busy-server) has the restart and the overload.
An earlier comparison on a separate 32-core VM ran three loads side by side, with more steps for the new version. Each of its three runs passed a limit of 100 s and printed nothing. The extra steps are the likely cause, but that was not shown.
0.10.0 served 1,138 to 1,599 callers a second there, and restarted in 14.5 to 17.5 s, with much stolen time.

These are from a VM with a load average of 100 to 340 on 32 cores, where the server got about half of its cores.

| `rush`, three cores, 8,000 callers at 4,500 a second, in turn | 0.10.0 | Now |
|---|---|---|
| Served a second | 991; 1,190; 1,015 | 1,013; 1,351; 1,090 |
| Processor time for each, in µs | 1,611; 1,574; 1,943 | 1,615; 1,461; 1,848 |

Both had today's callers, with their longer pause after "busy". That gain is within the noise. At 1.5 ms a caller, four full cores would serve 2,700 a second, and restart in about 8 s. The restart with 20,000 callers took 11.2 and 13.1 s here, with at most one repeated contact.

What did change is overload. In two runs of `overload` with two cores, six revocations were enforced in 13 to 53 ms, and each was on disk when asked after 200 ms. Five seconds after the load, all of 750 new callers were served, at a p99 of 29 and 605 ms.

## Where the time goes

This is a server with two cores that is offered 4,500 callers a second, after the changes. Shares are from `perf`, and the times from benchmarks on one core of the same 2.8 GHz Xeon.

| | Share | The least, in µs |
|---|---|---|
| WireGuard's X25519: four shared secrets and a public key | 36% | 615 |
| The Answer: a key, a shared secret and a signature | 7% | 110 |
| Three signatures: the Confirm, the claim and the vouch | 10% | 110 |
| Reading Calls, and saying "busy" to those that wait | 11% | |
| WireGuard's record of the peer, with its goroutines' stacks | 5% | |
| The collector | 6% | |
| Sending and receiving a caller's own datagrams, the gate, and the rest | 25% | |

**So the roofline on that processor is 4,800 a second.** The earlier one of 5,400 to 7,000 left out the gate's two signatures, and was for a quicker multiplication.
Outside the arithmetic, no single function has over 3%.

WireGuard's library derives a public key with each shared secret, because `x/crypto` now wraps `crypto/ecdh`. That is 275 of its 615 µs. Changing one import in `device/noise-helpers.go` removes it.
A module cannot replace one package of another, so that change needs a fork of some 10,000 lines, or the library's makers. No fork was made.

## What was changed

1. **`AddPeer` never waits.** It slept for up to 20 ms on the loop, to slow the agent down to WireGuard's pace. The Answers had gone out by then, so it only moved the queue to the Confirms, and denials waited behind it.
2. **The tunnel says how many callers it has room for** (`tunnel/rush.go`), and the callee answers no more. A peer counts from `AddPeer` until its first packet, or for 1.5 s. The room follows the time that the latest handshakes took, so a slow machine has less.
3. **Callers have turns of 2 ms in the host's lane for calls.** That replaced three rules: turns that grew, a yield that a datagram could end, and one Answer for each long wait. The last of those took a replay of blocks for overload.
4. **Workers yield after each handshake.** Go otherwise lets each keep its core for 10 ms, at every step of a packet's way.
5. **Under four signatures are checked one by one.** A batch of two took 97 to 110 µs, and two single checks take 78.
6. **A prompt reply draws no ping.** A server pinged each caller half a second after its last reply, which doubled the packets of 20,000 callers that ask every 2.5 s. TCP gains nothing, since its last packet is an acknowledgement.
7. **A caller that is told "busy" asks again in 1 to 2 s,** and no sooner. With an unchanged server, that alone cut "busy" from 76,511 to 46,307 for 12,000 callers.
8. **Calls from one network wait in a second line** once 64 of them wait: see [the flood](bugs/bug-flood-of-calls-keeps-callers-out.md).

The host had a load average of 100 to 340 on 32 cores, so the gain of each step alone could not be timed. Processor time for each caller varied by 25% between runs of one build. These were counted:

| | Before | After |
|---|---|---|
| Step 2, counting until the first packet: contacts that 14,000 callers of a starved server needed, in two alternating pairs | 31,241; 14,022 | 14,240; 14,045 |
| Step 3: a denial is stored under three times the load, in the simulation | 190 ms | 20 to 91 ms |
| All steps: callers of `overloaded-server-answers-nobody` that are answered within 10 s, of 104 | 55; 62, on another day | 90; 68; 84 |
| Of those, within 5 s. The server has time for about 52. | under half | 65; 33; 59 |

## Options that were set aside, and wrong guesses

- **Moving the arithmetic off the loop.** The loop has a quarter of the processor time, and half of that is in batches that idle cores share. On four cores it is no bottleneck, and it would become one at about eight. On the loop, a caller is judged and let in within one callback, so no revocation can come between. Only WireGuard's record and response are made later, and a removal cancels those (`TestAPeerThatIsRemovedWhileItsArithmeticWaitsGetsNothing`).
- **Counting only the queue of handshakes** was the first form of step 2. On a starved host, replies then took 1 to 2 s while the server went on answering 1,000 Calls a second. Its callers took that for silence and called again.
- **No ping after any packet that closely follows the peer's** failed two tests, rightly. A request that follows a reply must still find out that the peer has gone.
- **One batch for the signatures of many callers** would save 30 µs each, and **CIRCL's X25519** for the Answer another 30. Neither is worth its code or a dependency while WireGuard wastes 275.
- **Memory for an idle peer is as it was,** about 34 KiB. Twenty of those are the library's, and nine the collector's slack. Halving the slack would double the collector's share of a rush.
