# On a slow disk, writes give way to contacts

This was the answer of 0.5.0. It is gone, for [writes now run beside the loop](one-view.md), and a switch of keys waits for none.

| Longest silence of a run | 0.5.0's way | Beside the loop |
|---|---|---|
| The simulation below, pauses of up to 2 s: median and maximum of 40 seeds | 3.4 s, 4.6 s | 0.2 s, 0.2 s |
| The same, up to 20 s | 2.6 s, 4.0 s | 0.1 s, 0.2 s |
| Two real agents with 0.6 s added to each sync, rotating with pauses of up to 2 s for 90 s and pinging every 0.1 s; one run | 2.5 s | 0.18 s |

The 7.0 s of the last section but one was never traced, and that rig was not run again. The silences of 0.5.0 lasted up to about eight syncs, which would take 0.9 s
a sync there. That is plausible for a shared disk, but it is an inference. What is measured is that the silence no longer contains a sync.

## Problem

On hosts whose disks were capped at 20 operations a second, rotations alone silenced healthy machines for 7.1 s. One pair was still silent
after 8.5 s, when the power was cut.

The agent stands still during a sync, and WireGuard does not. So a slow disk costs traffic nothing until a key switches. Then both agents
must take several turns: a greeting, a pull, the block, an answer. Each turn waits for whatever that agent is writing.

The run's status calls show the stalls: 0.5 to 0.6 s for a head, which is one sync, and 1.3 to 1.5 s for a file that is replaced, which is two.
A rotation put three such files in the way of the contact:

| Write | When | In the record |
|---|---|---|
| `keys`, to erase the old key | in the callback of the switch, before any peer was dialled | stalls of 2.2 to 4.1 s with the head's sync, each ending at "rotated the node key" |
| `names`, on each peer | a second after it found the machine by name, since the credential had changed | stalls of 1.3 and 1.4 s with no new head and no rotation; traffic came back within 0.05 s of their ends |
| `keys`, for a next key | whenever either side was told to rotate | stalls of 1.4 s and more, on both sides of the pair that stayed silent |

The record does not name the files. They are inferred from the timing, and the simulation agrees.

## Options

In the simulation each sync blocks for 0.5 to 0.7 s. Four machines call each other by name for two minutes, and other updates make a block
every second. Each machine rotates up to 2 s, or up to 20 s, after its last rotation. The cells give the longest silence of a run, as the median and
the maximum of 100 seeds, and then the runs with one over 5 s.

| | Pauses of up to 2 s | Up to 20 s |
|---|---|---|
| Before | 11.1 s, 19.5 s, 100 | 6.6 s, 11.0 s, 99 |
| Only: a peer's rotation does not rewrite `names` | 6.2 s, 9.9 s, 80 | 5.1 s, 7.1 s, 55 |
| **That, and erasures, next keys and caches wait for contacts**; chosen | 3.4 s, 4.6 s, 0 | 2.6 s, 5.0 s, 0 |
| The same, but erasures do not wait | 5.1 s, 6.6 s, 50 | 4.4 s, 5.6 s, 16 |
| The same, but next keys do not wait | 3.7 s, 7.0 s, 8 | 2.9 s, 7.2 s, 3 |
| The same, but `names` is rewritten | 3.6 s, 5.9 s, 5 | 2.7 s, 4.5 s, 0 |

It costs few rotations: 61 in a run against 62, and 29 against 31. `TestRotationsOnSlowDisksLockNobodyOut` is this workload.

Real processes agree. Four residents of `e2e/promises` ran for 150 s without its faults, and `strace` added 0.6 s to each of their fsyncs. Two networks each:

| | Before | After |
|---|---|---|
| Longest silence | 17.3 s, 15.6 s | 4.6 s, 5.2 s |
| Silences over 5 s, counting each direction | 53, 84 | 0, 2 |
| Rotations | 75, 74 | 73, 70 |

Reasoned, and not built:

| Option | Why not |
|---|---|
| Sync on another goroutine | A seed would no longer replay ([single-threaded-roles.md](single-threaded-roles.md)). |
| Give a peer the block before it is durable | No node passes on a head that a crash could take from it. |
| Wait on every disk | A quick disk gains nothing, and every `meshlock rotate` would wait for its contacts. |
| Put off the whole change of credential, and not only its write | A clone that took the slot meanwhile would pass for a restored disk, and raise no alarm. |

## A wrong guess

We blamed the rotating machine's own writes. But a cache on its peers, rewritten for nothing, was nearly half of the silence at the higher rate.

## What is left

Heads, notices and compactions never wait, and nor does a write that has waited 5 s. A write that has begun holds up a contact that comes
after it. So the longest silences still last about eight syncs, and 5 s holds only up to about 0.5 s a sync.

The fix has not run on separate hosts. In namespaces, with ext4 capped at 20 operations a second, a guest on each disk and 2% loss, rotations alone still gave 7.0 s of silence.
The sync time under that load was not measured, so we do not know whether that is the eight syncs above or another cause. The longest silence of all on those disks was 8.4 s, against 14.4 s on
the hosts, but the two rigs differ too much to credit the fix with that.

## "The agent is down"

A join stops the agent, writes the token and starts it again, which takes several syncs. If the command timed out meanwhile, it asked for the status,
and the supervisor described its own pause as a failure. It now says that the agent is starting again.
