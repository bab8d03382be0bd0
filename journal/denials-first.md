# Denials first, and fewer copies of them

## The problem

A host had one queue for timers, frames, blocks and denials, so a revocation waited behind calls. A denial that was late also multiplied: more doors shouted it,
and each machine that heard a shout checked it alone, sent it up to both parents and pinged them. At 20 revocations a second that broke P2.

**Most times below are from a 32-core host with a load of 100 to 330, so they show only large differences.** Counts of messages are firmer.
The scaled-down day has 1,400 running machines of 7,500 on six cores, for 30 s. The flood has 700, and 300 revocations in 15 s.

## The limits

| Work | Limit | Why |
|---|---|---|
| A machine's denial | about 90 µs | One signature, one datagram in, one write |
| Datagrams for each machine and denial | 2.3 | Parent and spare, and a shout for those below the roots' children |
| A relay's first copies to 2,000 handhelds | 80 ms | A virtual host sent about 25,000 packets a second |
| A flood | about 290 machines to a core | 20 a second at about 170 µs, if all signatures are checked in batches, once in the denial and once in its block |

## What was changed

| Change | What it gains by itself |
|---|---|
| A host has three lanes: denials, ordinary events and calls. Each event has its time of arrival. | A denial waits for one callback. In the simulation, a server at three times its load stores one in 30 to 65 ms, and relays in 183 ms. Those also have the new queues of calls. |
| Both kinds of shout are one mechanism, with one budget. A shout takes along all that wait. The first root shouts after 100 ms, not 250, and a new head that is a door no longer waits 400 to 800. | An orphan gets each of 40 denials in a second within 200 ms, from at most 14 shouts. Before, 44 of 120 had not come after 300 ms. |
| Shouts go through the inbox, like a parent's datagrams. Their news is not sent up, and parents are pinged only if their own datagram does not follow. A machine whose timer is late waits before it shouts. | With the row above: from 4.9 to 3.3 datagrams for each machine and denial in the day. In the flood, taking shouts one by one had been 26% of the processor time. |
| A denial that came from one relay is not sent up to another. | A relay that is late gets no copy from its handhelds, where each sent one. |
| A relay's handhelds take turns: followers at 25,000 a second, and spares over half a second. | 20 denials in a second to 6,000 links take 38,000 packets, not 120,000. **Not timed on separate hosts.** |
| A few writers serve all of a host's links, without waiting for a socket. | No goroutine for each of thousands of links. Those writers were 12% of the relays' time. Not timed alone. |
| More than 64 open denials are offered by name. | Not timed alone. |
| The tmpfs copy follows the journal's write at once, and not a timer. | One wake-up less for each denial. The gain is below the noise. |

The flood, with the builds run in turn at a load of about 320. The later build also has the round's other changes.

| Build | `enforced_ms` p50 | p99 | Sealed and stored, last | Breaches of P2 | Late calls of 577 | `cpu_ms` |
|---|---|---|---|---|---|---|
| e255270e | 14,443 | 59,343 | 87,032 | 70,325 | 453 | 187 |
| After | 1,429 | 10,904 | 29,721 | none | 152 | 124 |

The other runs of the flood, in order: with the lanes alone and twice the machines, P2 broke 139,925 times; with the lanes and the first form of the shouts, 69,599 ms for the last head, which broke P2, and then 27,361; without the shouts, 54,886; with them, 20,546.

On separate hosts, `firm-flood` with 8,000 running machines on 64 cores kept P2 in one run. `enforced_ms` was 244 at the median, 2,818 at p99 and 6,742 at most, and 114 of 15,612 checks of calls were late.
The cores were full once the denials carried approvals, and signatures took 39% of the time.

**Why sealing fell behind in the flood.** Once their budgets are spent, the signers' revocations need approvals. Their mail then came to 1.7 MB a second, which the replicas
passed on as 10.7 MB: half a megabyte for each revocation, and thirty times their blocks. That it explains the whole lag at full size is inferred.

## Options that were not taken

- **Sorting frames of calls into the last lane.** A link's `Closed`, and the frames that follow a ring, would pass them. So a ring is only queued when it arrives, and its work is posted last.
- **Roots that send to the whole depot, with no tree.** It saves a hop and the third copy. But a depot of thousands would hold a root's loop for tens of milliseconds, and overflow its table of neighbours.
- **No repeat on the links.** It is about 7% of a machine's time in the day. Without it, a depot that filters datagrams would wait for the block.
- **Not checking a denial again in its block.** That is about 8% of the flood, and a verifier would have to remember verdicts.
- **Aligning timers.** It would save the lab's scheduler about 5% by estimate, and a real machine almost nothing.

## Wrong guesses

- **Pings after a shout seemed needless,** since a silent parent is found a second later. Without them, the survivors of a power cut got their next head too late.
- The first rule for those pings asked whether the *latest* datagram was a shout. On a crowded host a shout often follows the parent's copy in one burst, so pings tripled.
- The lab credited a burst's last datagram with the denial, so shouts seemed to have become the usual way. It now credits the first.
- A test of real processes seemed to fail because denials had lost their order between links. The commit before showed the same order: a signer that starts takes the holds of whoever answers first.

## What stands in the way

**A machine's time in the ordinary day has not fallen measurably.** Five profiles had 22.7 to 30.7 times the cost of the denials' signatures, and one build spanned that whole range.

| Part of the day, on e255270e | Share |
|---|---|
| Replaying blocks, of which four fifths is signatures | 20% |
| Go's scheduler, for about fifteen wake-ups a second on each machine | 15% |
| Taking denials, of which two fifths is the signature | 11% |
| Repeating them on links, by estimate | 7% |
| Writes: journal, note, tmpfs copy and heads | 5% |
| The look at the clocks twice a second, with its wake-ups, by estimate | 4% |
| The repair loop of the links | 2.4% |

Besides the signature, no step in taking a denial costs over 20 µs, and most of that is cold memory.
