# Telling a clone from a restored disk, and a week from a wrong clock

These were settled by walking through the cases, and are held by tests in a simulated world.

## Clones

Both a restored disk and a clone find a key in their slot that they do not hold. The first must heal by rotating. If the
second does the same, the two copies take turns for ever.

| Rule for the alarm | What is wrong with it |
|---|---|
| The second foreign key | a restored disk that replays the log in steps sees several |
| Losing a key that was made to heal, remembered on disk | a backup taken after one healing raises a false alarm when it is restored |
| The same, remembered in memory | only the loser raises it, and the loser may be the copy that nobody watches |
| **Losing any key made since this start** | chosen: no older run can follow such a key, so it is proof |

Raising the alarm and giving up are separate. A copy gives up only when it loses a key that it made to heal, so exactly one
keeps the slot and the rotations stop. Which one is arbitrary: nothing tells the original from the copy.

A virtual machine rolled back with its memory looks like a clone.

### Copies that run in turn

Stopping one copy and starting the other is the same history as taking a backup and restoring the one before. No rule can
tell them apart, so this alarm is a suspicion, and the machine keeps taking its slot back.

| Rule | What is wrong with it |
|---|---|
| Count foreign generations in the log | a backup from three weeks ago sees three |
| Two lost keys | two restores in a month, with nightly backups, are ordinary |
| Three, however far apart | every long-lived machine gets there |
| A period by the log's time | the coordinator could let the count expire |
| Give up the slot at the alarm | a false alarm would lock a machine out |
| **Three of the disk's own keys lost within 30 days of its wall clock** | chosen: copies that swap weekly reach it, and restores must form a chain, each across a rotation |

The count is in a file of its own, so older programs still read `keys`. It names each lost generation once, so a crash, or a
restore of `keys` alone, does not count twice. Clearing the alarm keeps the count: a copy that is still in use shows at once.

The fleet simulation used to fail on any clone alarm. In 3,000 seeds from 7310000, a disk's count reached one 478 times, two twice, and never three, so we left it so.
Seed 1551802017 then drew such a chain, and failed.

| Option | Why not |
|---|---|
| Count the losses within an hour as one | The chain is still drawn once a clock jumps, and copies that are swapped quickly go unnoticed for two hours. |
| **The judge counts each disk's restores across a rotation, and allows the alarm from the third** | Chosen. The design asks for an alarm when the loss repeats. Every other alarm still fails the seed, and so does a machine that gives up its slot after this one. |

## The week

| Clock | What is wrong with it alone |
|---|---|
| Uptime | a laptop never reaches a week |
| Wall clock, a week after the last rotation | machines enrolled on one day rotate on one day for ever; a stamp from ten years ahead stops rotation for ten years |
| The log's time | the coordinator sets it, and could make the whole fleet rotate at once, again and again |

A machine stores the number of the week, counted from an hour that its identity picks, and rotates when that number
*differs*, so a jump either way costs one rotation. Uptime and the log's time call for one after eight days, for a clock that
boots at 1970 every time. A scheduled rotation never comes within a day of the last in the same run, which bounds what a
jumping clock or a lying coordinator can cause.
