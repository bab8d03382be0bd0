# Routine blocks reach machines in waves

## Problem

The first full `steady.json` on one 32-core host saturated it. Three blocks a second, each checked by 40,000 machines at about
400 µs with a cold cache, want 48 cores. Revocation p99 was 7.6 s while other work took a third of the host, and the profile put
half of all time in `Replay`. The same arithmetic holds for a real machine's traffic: a seal is 520 of a block's 1,100 bytes.

## Options

| Option | Result |
|---|---|
| A block and a push for each update | the run above |
| Pace the sealing: routine updates wait 200 ms for company | built first (see `blocks-and-bursts.md`). At 2 routine updates a second it merges few, and every join and rotation pays the wait. First exchange p99 was 219 ms on an idle fleet of 20. A pace long enough to matter breaks the 500 ms target. |
| **Seal at once, pace the fan-out** | chosen |

Only two machines need a rotation's block quickly: the one that rotated and the peer that it talks to next. Both pull it. Everyone
else gets it with the next revocation, or a second after the last wave, and checks one seal for the lot. The sealing pace then fell
to 25 ms.

Three leaks had to be closed, or the wave came early by another route:

- Signs of life and gossip probes show the head last *released*, not the newest.
- A machine that has pulled a block early holds it until the wave is 0.5 s overdue, or each contact would start a wave in two depots.
- What arrives over the tree, or by a gossip visit, is passed on at once. Holding at every hop would add up, and would slow the way
  round a coordinator that withholds.

## The pause after a revocation

Until 0.2.0 the pause after a wave with a revocation was 2 s, not 1. With revocations at random at one a second, that cuts the waves from 1.58 to
1.21 a second, by arithmetic. But that counted seals and not the tail. Routine blocks pile up in the pause, and the next revocation must carry them all,
so the slowest revocations were those after a quiet spell. A queue model of one host, with the costs from the profile, gave these for `steady-wan.json` on 28 cores:

| Routine blocks wait | Revocation p99, s | max, s |
|---|---|---|
| 2 s after a revocation | 1.37 | 1.70 |
| **1 s after any wave**; chosen, as the simplest | 1.21 | 1.46 |
| Until six have gathered | 1.21 | 1.46 |

For `steady.json` it gave 0.67 s against 0.62. These are a model's figures. The change was measured only together with others, in `one-host-floor.md`.

## What it costs

A rotated-out key, or a machine that has left, is accepted by machines at the older head for up to a second longer. Revocations and
authority changes never wait.

## A wrong guess

The first run with waves was no better (p99 9.5 s), and we suspected the code. The cause was other work on the host, which `nice`
did not hold back, because the kernel weighs each terminal's processes as one group. With the host to itself the same code gave 2.1 s.
