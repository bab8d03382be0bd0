# 40,000 machines on 32 cores

## The problem

The first full-size run of `steady.json` ran a worker out of files. A shorter one took 6.8 s for the median exchange, and broke P6
3,752 times. The same code passed `smoke.json`.

Every machine checks every seal itself, at about 360 µs a time on this host. So one block is 14 core-seconds, and the host is
saturated for as long as the load runs. A real machine spends those 360 µs on a core of its own. The question was how to share the
cores without the sharing itself becoming the result, and without skipping or sharing any work.

## What was tried

All on one 32-core Intel VM that other work was also using, one run each. The product changed between rows too, as noted, so only
large differences mean anything.

| Scheduling in a worker | Load | Revocation p50 / p99, s | Exchange p50, s | Result |
|---|---|---|---|---|
| Go's own | 8 s | 1.5 / 6.6 | 6.8 | P6 broken |
| Posted work takes turns, in one queue | 8 s | 1.4 / 2.8 | 0.10 | passed |
| Relays and machines in a contact always go first | 30 s | 14.7 / 43.3 | 3.8 | P6 broken |
| The same, and timers wait behind posted work | 30 s | 4.6 / 19.8 | 0.44 | P6 broken |
| Sweeps from the lowest slot up | 30 s | 2.9 / 7.6 | 0.17 | passed |
| The same, with routine blocks sent in waves and a larger share of the host | 30 s | 1.3 / 3.3 | 0.06 | passed |
| Relays get every other turn, and the verifier allocates less | 30 s | 0.53 / 1.6 | 0.02 | passed; kept |

**Turns.** A block makes 2,500 goroutines runnable at once, and Go runs them in order. Each packet of a first contact (TCP, TLS,
credentials, WireGuard, payload) went to the back of that queue, some twenty times over. Now only a few machines verify at a time,
two processors are left free, and a packet waits only for those that are running. This is a wrapper around the machine's `Env.Post`
in the lab. The agent is unchanged.

**Timers.** Turns let a gossip timer fire while the block that it asked about was waiting to be verified. The machine saw itself
behind and dialled a peer. That gave it a second link, and so priority, and the handshakes took 377 of 1,243 CPU-seconds. On a
real host a timer cannot pass work that was posted before it. Keeping that order cut handshakes to 24 CPU-seconds.

**Strict priority for relays** starved the leaves. Relays verified each of 90 blocks on its own, and the mean machine got 9 turns
in 30 s.

**Sweeps** were meant to carry a block down the whole tree in one pass, since parents have lower slots. The tail stayed at three
passes. The likely cause, not confirmed by a trace, is that a sweep passes a follower before its parent's message has arrived.

**Every other turn** bounds the leaves' loss at half, and lets a block cross the tree in a fraction of a pass.

**Moving up.** A machine that was already queued as a leaf stayed there when a contact began to wait for it, or when its own
packets needed one. It now moves to the relays' queue. On `failover.json` that took the late exchanges from 56 to 5, and the revoked
machines that were in mid-transfer from 28 of 80 to 78. Revocation p99 was 10 s before and 14 s after. Giving that queue seven turns
in eight gave 19 s, and was undone.

## Keeping contacts quick when the host is over its capacity

`signer-removal.json` asks for more signature checks than 32 of these cores can make (`one-host-floor.md`), so a backlog is certain. P6
should not suffer from that: a contact needs a few milliseconds. It did. These are single runs on the Xeon host.

| Who goes in the awaited queue | Its share | Late or refused exchanges, of 22,900 |
|---|---|---|
| Any machine with a second link | every other turn | 76 |
| The same | half of the time | 30, 55, 46 |
| Relays, and machines whose traffic or rotation needs a newer head | half of the time | 0; kept |

**Turns were the wrong unit.** A leaf with 200 blocks waiting took 20 ms, and a relay with one took 0.4. Every other turn was then a
small part of the time.

**Time alone did not mend it.** A count of the queues showed the awaited one growing to 1,900 of a worker's 2,500 machines. A thousand
machines a second are in a contact, and each was moved up and made to verify its whole backlog, though nearly all contacts pass at the
heads that both ends already hold. Now the agent says when traffic waits for a head, and the tunnel's call for a peer takes no turn. That
is a bias in the product's favour, like all turns: it stands in for the core that each machine would have.

One P6 break in `failover.json` was a fault in the turns. A machine moved up only when it posted work, and one that had already posted
never did. Its caller waited 7 s.

Profiles of such runs found two faults in the product that a small fleet hides. During an outage every spreading notice set off
thousands of gossip visits, and peers that were behind had settled notices verified again. With those mended, `restart.json` went
from 1,055 late exchanges and 22 s to recover, to none and 8.8 s. The queue changes above landed between the two runs too.

## Memory

Rosters are 43 GB. With Go's default the heap may double, and the first run reached 97 GiB. A fixed growth of a quarter, from an estimate
of the heap, kept a run at 75 to 85 GiB. But it collected every 6 s, in all workers at once, and the slowest revocations of `steady.json`
came at about that spacing. A worker now takes its goal from its live heap and its share of the host, and starts at a random point of
its first cycle. 68% of the host peaked at 109 GiB in `failover.json`, with other work beside it, so the share is 62%.

The heap is advised to use huge pages, and its headroom is touched before time 0. Set-up fell from about 36 s to between 17 and
26 s, but this was not measured apart from the other changes.

## Wrong guesses

- That `nice` would keep other work on the host out of a run. The kernel gives each session its own share first. Giving each worker
  a session then took it out of the share given to the run, and was undone.
- That the sum of the work decided whether a run passed. The same work in another order passed or failed.

## What this means for the figures

On one host, revocation latency is mostly the time for one pass over the fleet: it measures the cost of a seal check, and hardly
the network or the coordinator. Receipts took 27 ms at the median in the last row. Separate hosts decide trade-offs.

## Turns that adapt, not kept

A version gave the two queues a share that followed the load. The first 35 s of `steady-wan.json` on a slower EPYC VM, three runs of each in turn:

| | Revocation p99, s | Late exchanges |
|---|---|---|
| 0.2.0 | 6.2, 6.4, 4.7 | 0, 35, 36 |
| Waves a second apart, fixed turns; kept | 6.7, 5.1, 4.9 | none |
| The same, turns that adapt | 6.1, 5.0, 4.5 | none |

The difference is inside the noise, and it would have been one more bias of the lab's. Its commit was not kept.
