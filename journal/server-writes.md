# Writes beside the loop in signers and replicas

**Problem.** A signer made three synced writes for each block on its only thread. With syncs of 30 ms and 20 blocks a second it read its requests more
slowly than they came, voted on blocks that were sealed long ago, and took 9 s to make a revocation. A leader stored a block before it spread it, and
kept the lead however slow its disk was.

| Option | Verdict |
|---|---|
| Unsynced writes on the loop, and only the sync beside it | The smallest change. But pebble's unsynced write waits when its log's buffers or its memtable are full, which a hung disk brings about. Rejected by reading, not measured. |
| A completion callback for each write | About twenty call sites, each with its own view of what can be read back meanwhile. |
| One overlay under the ledger and the signer's rows | Chosen. Every write can be read at once, and `Then` is the only way to wait. |

All that comes during one write goes into the next as one batch, so a crash leaves a prefix. That is what keeps a vote's record from reaching the disk
before the head below it. A key that is written again replaces its waiting value, so only blocks grow while a disk hangs, and those are capped.

It made three mechanisms needless: unsynced writes, the pacing of a signer's syncs for retractions, and the timer that synced a quiet log's last timing.

## Voting only at the open height

A request now waits until the messages already read are dealt with, and a later one from that replica replaces it. This is the slot that held requests
that came too early, made general.

## When a leader gives up

Raft entries name the leader's stored height. Naming the verified one would save a sync's time on a receipt, but Raft counts the leader's own entry at once,
so a follower would take its own disk for a majority.

That missed the entries that a new leader inherits. `e2e/promises` (seed 943211) hung both followers' disks and froze the leader for a second. A follower won the election,
counted itself for the old entries, and the thawed replica gave two receipts from the only copy. Such a leader now founds a new incarnation, whose log is empty.
Refusing to stand until the disk has caught up could wait for ever, since only the dead leader may have the block.

The old rule, "a peer's ledger is longer for 500 ms", misses a single 500 ms sync on a quiet log. Shortening it would make equally slow replicas pass the lead
round for ever, since one is always ahead. The rule is now that a peer has stored what the leader verified 250 ms ago, and the leader has not. With syncs of
1,000 to 1,040 ms on all three and ten admissions a second, the simulation shows no election under load. The first version of that test expected none at all,
and saw one: when the load stops, the disks finish at different times.

## What changed for callers

A signer's methods return before their writes are durable, and the daemon waits. A dozen tests crashed a signer in the very instant after a call, and now wait
as the daemon does. An approval can therefore leave a signer whose disk then fails: the command reports the failure, and the approval still counts.

A server whose disk returns errors still stops. Pebble cannot be read after a failed write, and eleven other signers can revoke.
