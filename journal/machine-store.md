# A machine's heads are one file: a snapshot and a journal

## Problem

A machine must store every head before it reports or relays it, survive a power cut anywhere, and start in a time that
does not grow with the log. One lab host runs 40,000 of these, so the store must also cost almost no memory and hold no
file open.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| An embedded database, as on replicas | its own goroutines, caches and open files, 40,000 times; and the power-cut tests would be of its calls, not ours |
| Rewrite the snapshot at each head | 1 MB and two fsyncs a head |
| A file for each roster page | several fsyncs a head, and no single commit point |
| A snapshot file and a journal file | a compaction changes two files, so a start must tell "journal not yet reset" from "journal lost" |
| **One file: a snapshot record, then a record for each batch of blocks** | chosen: one append and one fsync a head, one rename a compaction |

The journal holds blocks, not page changes, so a start is the same `Replay` as a sync and nothing on disk is trusted. That
was expected to be slow, and the compaction threshold was set low for it (a quarter to three quarters of the snapshot, drawn
at random so that a fleet does not compact at one head). Measured at 40,000 machines it is cheap: 2.4 ms after a compaction
and 15 ms just before one, since only the last seal is checked.

## A damaged file must not move the head back

Starting again from the genesis is safe for signatures, but a liar could then offer an old head at which a revoked machine
is still in. So each record's header has its own checksum and the height. Whatever is damaged, a later record or the
snapshot's header still says how high the machine was. That height goes into the keys' file before the damaged one is
written over, and no traffic passes below it. A test flips a bit in every byte before the last record.

### The last record

The file alone cannot tell a damaged last record from a torn write, and treating both as damage would lock out a cut-off
machine after an ordinary power cut. So the first version dropped it, and counted the cost as one batch of blocks. That was
wrong: the batch may be a revocation. With one bit flipped, a machine restarted a head lower, reported ready and talked to the
machine that it had cut off. Truncation did the same for any number of records.

| Option | Why not |
|---|---|
| Take a last record of full length for damage | a power cut can leave the new length without the data |
| A second fsync, for a commit mark | doubles the disk's share of a head |
| An unsynced trailer after each record | truncation or a bad last sector takes it with the record |
| A small file, emptied and written again | a kill in between loses it, and ext4 flushes such a file when it is closed |
| **A small file, `height`, overwritten in place and never synced** | chosen |

The note is written after the head's sync and after relaying, so whenever it reaches the disk it is true, and a torn head is
never noted. A bad note is ignored. It names the network, because an older program leaves it behind when it joins another.
The file of heads did not change, so either program opens the other's data.

| A head, on a shared Xeon VM | Without | With | Command |
|---|---|---|---|
| Memory disk, median of 8 | 40 µs (38 to 49) | 40 µs (37 to 50) | `go test ./internal/role/agent -run - -bench Head -benchtime 30000x` |
| Storing alone, on ext4, median of 4 | 294 µs | 302 µs | `go test ./internal/role/agent/store -run - -bench RealDisk -benchtime 1000x` |

Wear was not measured. The note dirties one page, which Linux by default writes back about every 30 s however many heads come.

What is left takes two faults: damage to the end of the heads, and a note that is damaged too or that a power cut caught
before its write-back. The disk is then byte for byte one that a torn write could have left.

## A full disk and a restart

On a full disk a machine enforces heads that it cannot store. Restarted while cut off, it was at its stored head, and talked to a peer
that a later head had revoked. No head that it had reported was lost.

An overwrite in place needs no room, so the note could hold the enforced height. But the note is safe only because the height
was durable on this disk, so that it takes damage to stall the machine. Disks in one depot fill together, from one image and
the same logs. If that depot is cut off and restarts, each machine would wait for a head that none of them has, and P6 is broken.
Noting only heads that revoke does not help, since a fleet has those all day. Waiting for a limited time is the same leak, later.

A height says that something was missed, not whom to refuse. So room is set aside at the first start. When a head is refused,
the machine compares it with the stored one, overwrites that room with whom it shuts out, and syncs. The gate denies those
for as long as its head is below that one. Nothing clears the record, so a healthy disk never writes there again.

| What the room could hold | Why not |
|---|---|
| The blocks | rotations and admissions would fill it first, and a jump has none |
| The live peers that were dropped | a revoked machine that was not a peer at the time would get in |
| A list that only grows | a corrected cut-off must let machines back in |
| **The slots whose machine went, and the new cut-offs, since the stored head** | chosen |

The roster does not say who vouched for a slot, so a cut-off is kept as a rule: that signer's vouches above that height. The rule
alone would break P6. A machine that was re-vouched on a full disk restarts with its old vouch, and its neighbours would refuse it.
So the record also lists the slots that the rule spares. Blocks say which were re-vouched. After a jump it is all that changed.

There are two files of 4 KiB, written in turn, because a torn overwrite of a single one would lose the earlier revocations too.

The first draft wrote the record when the file of heads failed. But a head that brings re-vouches fails earlier, on their file, and that
is the very head that removes a stolen signer. The record now follows either failure.

| Limit | What happens |
|---|---|
| More departures than fit | Slots are stored as gaps, most in one byte. By arithmetic about 3,600 fit in a fleet of 40,000, and 1,800 in any. The lowest slots are kept. |
| No room for all, and the spared slots take over half | The cut-offs are dropped, since a part of that list would deny good machines. |
| A machine that was cut off also rotated, within an unstored jump | It is spared. |
| A key that an unstored head replaced | It passes again. Its machine is still a member, and may have restarted with that key. |
| A disk that is read-only, dead, or was full before the room was made | Nothing is kept. The disk's alarm says so. |
| A full copy-on-write file system | It may refuse the overwrite, with the same result. Only tmpfs was tried. |

## After a failure, a new file

A failed fsync may have dropped data that the next one will not mention, and a short write leaves half a record. After any
error the store only ever replaces the whole file. The price is that a full disk needs room for a whole snapshot to recover.

## What the first version missed

A killed process leaves unsynced writes in the cache. The next one reads them, reports that head or submits that key, and
then the power goes. Cutting the power at every call does not show this. The first version synced the heads at a start
and forgot the keys, which a rereading found. `TestKillAtEveryCallAndThenAPowerCut` fails if either of those syncs is taken out.

The whole-system simulation then had that sync fail, and the head was reported all the same. Neither it nor the one before
is safe to report, since it may be lost and may already have been reported. So none is, until a write works. Refusing to
start would be simpler, but would take a machine with a read-only disk off the mesh.

## Do the tests bite?

Sixteen rules were taken out of the agent in turn. Thirteen were caught. These were not:

| Rule taken out | Why no test noticed | Now |
|---|---|---|
| Submit only a durable key | the failed write was retried before any power cut | every test checks the synced bytes at each submission |
| Erase the old key only after the new head is durable | no test failed one file and not the other | `TestOldKeyIsKeptWhileTheHeadThatReplacesItIsNotDurable` |
| No traffic below the pin | the test's machine was admitted above its pin, so its own credential held it back | it is admitted below the pin of a second token |

Random faults then failed 13 of 600 seeds, from two causes. A machine that moved in mid-join did not rotate until some
later head came. And a disk that recovered could store, and report, an older head than the one already enforced. After both
fixes 2,500 seeds pass (`go test ./internal/role/agent -seeds 2500`).

The whole-system simulation found one more, in about one seed in 12,000. A re-vouch is the only change to a machine's
credential that it cannot work out from its own keys. With the head stored and the power cut before the keys' file followed,
it restarted without a credential. The new vouch is now written before the head, and being re-vouched is one of the
activities that are cut at every call.

## Memory

The window of recent blocks is 32 KiB unless the machine has followers or was lately asked for more. A fixed 256 blocks
would be over 200 KiB on each machine (arithmetic), against the 148 KiB that a machine measures beyond its roster.

Memory disks intern each written piece, so equal journal records and snapshot pieces exist once in a process, and a clone
copies only a list of handles.
