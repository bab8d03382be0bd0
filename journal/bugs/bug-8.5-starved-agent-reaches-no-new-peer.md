# 8.5, again: an agent that was short of processor time reached no new peer

**Found by** CI, where `calls/off-machines-crowd-out-calls` failed once on a busy host.

**Showed as** four healthy machines of four that were not reached, while the agent polled 5,000 machines that were off and shared a core with 14 or 24 busy loops.
Sometimes an open tunnel stalled too.

**Cause.** The tunnel asks for each missing peer once a second, and each request and each want's timer did the want's work at once: a call, a dial, or probes to its keepers.
That took about a quarter of a core. With less, the agent's one queue of events grew without limit, and the request for a healthy machine waited at its end.
[The first fix](bug-8.5-dead-addresses-crowd-out-calls.md) had limited dials and wants, but not time. The stalled tunnel did not repeat. A queue that is 5 s late can pass for a sleep, which drops every peer.

**Fix.** From 512 wants on, a want that falls due only joins a line, once. The agent serves 32 at a time, with its other events between.
Machines that have failed, or have been silent for 5 s, have a line of their own, which gets 4 of those turns. The other line is served from both ends.
A want that ends with an unanswered call, before it had time to dial, counts as a failure. A keeper's answer finds its want by slot, and no longer by a walk over all wants.

| Busy loops on the agent's core | Share of a core | Slowest of four first exchanges, one run each | With the fix |
|---|---|---|---|
| 24 | 0.09 | none in 7 s | 1.3 s |
| 32 | 0.07 | not run | 2.9 s |
| 48 | 0.05 | not run | 1.6 s |

**Wrong guess.** Serving only the oldest was not enough. At 0.07 of a core, a healthy machine was still behind the first attempts for the others 20 s after the polling began.

**Cost.** A starved agent tries dead machines less often, and so finds later that one is back, unless that machine calls first or `ping` asks for it.

**Left.** Nothing tells a live machine from a dead one before its first attempt. A starved agent can be late for a healthy machine that is asked for in the middle of thousands of new dead ones.
At 0.05 of a core, one exchange on an open tunnel took 2.5 s.

**Tests.** `TestAMachineWithTooLittleTimeForThoseThatAreOffReachesThoseThatAreOn`.
