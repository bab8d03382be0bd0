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

The last record cannot be told from a torn write. Treating it as damage would lock out a cut-off machine after an ordinary
power cut, waiting for a head that nobody near it has. So it is dropped, and rot in exactly that record costs one batch of
blocks without a report.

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
