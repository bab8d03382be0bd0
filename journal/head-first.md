# The head first, the roster behind it

## Problem

A machine could do nothing with a head until it had the whole roster. That is 10.8 MB at 400,000 machines, or 9 s at 10 Mbit/s, so no tuning could keep P6's 5 s.

## Options

Only the last was built. The others were dropped by reasoning.

| Option | Why |
|---|---|
| One `State` whose roster may lack pages | About 60 places read the roster, and each would take a missing page for vacant unless it remembered to ask. The overlay needs a roster that it can walk. |
| Replay on a partial roster, fetching the pages that each block touches | The source must keep the state before each block, for each asker. |
| A new fill of proved pages, in place of the jump | 0.5.0 agents need the old requests served, and 0.5.0 sources answer nothing else, so both would have stayed. Entries by checksum are also a tenth of the bytes of pages. |
| **A front of its own type, ahead of a `State` that stays whole** | The compiler finds each reader that enforces. The old jump becomes the fill, and only three messages are new. |

A proof carries every shelf's hash, 6 kB at 400,000 machines, where paths alone would be 1.4 kB a page. With it, pages that have not changed stay proved from head to head.
The answer is of the source's head at that moment and brings the checkpoint with it, so the source pins nothing and there is no race with a moving head.

## Result

One agent behind 10 Mbit/s and 100 ms had its first exchange after 1.38, 1.37 and 1.37 s, at 4,000, 40,000 and 400,000 machines. Its roster was whole after 3.5, 5.2 and 26.5 s.
The old code was not run on this benchmark.

`cold-morning.json` at 4,500 machines kept every promise. At 40,000 it failed twice, on a host where other work took a third of the processors or more: recovery took 68 and 81 s.
Of 1,578 CPU-seconds in the second run, handshakes took 381 and garbage collection 317. Asking for and taking fronts took 15, and the fill 55. Only an eighth of the dials were contacts.

## What went wrong on the way

- **Fronts could have parted a depot.** At first a machine with traffic waiting took its peer's front. Had the uplink failed just after a root took one, it would have spread from
  contact to contact, and nobody would have had the pages. I found that by reading, and a test now holds it. The machine that did take the front stays stranded, as P3 demands.
- **Newcomers filled over the uplink.** In `wide.json` with 2,500 running, most rosters were whole within 7 s, but newcomers took 30 to 47 s and one root 55 s. A fill that was
  making progress kept all others from being asked. The depot is now asked as well.
- **`replayed_share` was 93 to 97% in `smoke.json`.** A log of each jump showed a few machines catching up, and within 0.3 s hundreds jumping one block. A machine that has jumped has no
  blocks, so the next jumps too. Declining near pulls after every jump failed a test in which the jumper is the only source. It now declines only after a long jump.
  `smoke.json` then replayed 100%. Its slowest lagging machine took 2.0 s to recover, which is as long as a refusal can last; I did not trace that.
- **"The state does not match the sealed header" from honest sources.** I did not catch one in the act. One way to it is a second `Pull` sent before the first is answered: the
  source then serves the later head's pages against the earlier checkpoint. A test does that, and the jump now follows the later one.
- **Stepping too soon made overload worse.** A machine first stepped over 16 kB of blocks that had waited a second, by my estimate of what a jump costs. In `wan.json` on five cores,
  side by side, that replayed 29% and gave an update p50 of 31.5 s; with 64 kB it was 94% and 14.3 s. A step is three round trips and work for the source, and its machine then has no blocks for others. It is now 128 kB.
- **Late exchanges in `cold-morning.json`.** On a quiet host the first runs had 1,088 and 3,681, most of them at the busiest machine. Its profile showed no pass over its peers, and giving it a
  process of its own in the lab left 1,365. With pages asked for at once and not behind posted work, and the overlay's changes of the same hour, runs had 12, 23 and 13. The same few machines were late each time:
  their old rosters led to nobody who was running, as I read it. Trying others that the roster lists while traffic waits gave 4 and 1. P6 is still missed there.
- A machine whose only links withheld the roster never looked elsewhere, since its front kept it fresh. A seeded test found that.
- Asking ahead for three runs on a contact is gone, since a contact no longer waits for a roster.

## Skimming

With denials, `failover.json` no longer fitted the host. Each denial costs each machine about 140 µs for its signature and two copies, which is 450 s of the 1,280 that 32 cores have in
the run, and replay already took most of the rest. Leaves waited over 25 s for their turn, and P6 broke 481 times. A front did not help: below 128 kB it costs more than the replay that it saves.

The blocks are already there, so the cheap step is to apply them and check only the seal. That trusts exactly what a jump trusts, needs no round trip, and leaves the machine blocks to pass on.
One run each, on a host with some other load:

| `failover.json` | P6 broken | `enforced_ms` p99 | `revocation_ms` p50, p99 | `replayed_share` |
|---|---|---|---|---|
| Fronts only | 481 | 1,107 | 11,592, 30,949 | 0.975 |
| With skimming | 0 | 786 | 1,464, 5,231 | 0.146 |

The host is still full: seals then take 226 s of 1,253, since each machine checks one as often as it gets a turn. Not tried: letting a skimming leaf wait for a second wave, and
sending the second copy of a denial only after a moment.

On a slower host skimming was not enough: `failover.json` broke P6 2,032 times and P2 once, and even `steady.json` replayed only 3% of its updates.
