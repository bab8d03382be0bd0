# Denials, evidence and exclusions share one preallocated file, and heads stay out of it

## Problem

Three faults, each reproduced on 0.6.0:

- A full disk took no denial, so a restart let the denied machine back in. `e2e/hosts` had been made to wait for the sealed head, which hid that.
- A denial cost an append and a full `fsync`, behind whatever snapshot or cache was being written. One that stayed open for 4 s cost six syncs and rewrote the secret keys twice.
- A start synced what it had read and called it durable. After a failed sync Linux keeps the pages readable and marks them clean, so that second sync covers nothing.
  The memory disk did not model this. Now that it does, `TestJ3…` fails with the old rule for either file.

## Where the heads go

The plan was one file for everything. The table has the time of one 150-byte record and its `fdatasync`: medians of 60, from a throwaway program on ext4 without a journal, on a shared VM.

| Option | Idle | With a snapshot of 1 MB | Of 11 MB |
|---|---|---|---|
| One file, snapshots written in place in its other half | 0.33 ms | 1.8 ms | 11.0 ms |
| One file, replaced at a compaction; a denial waits while the open ones are carried over | 0.33 ms | 4.3 ms | 2.1 ms |
| **Heads in a file of their own**; chosen | 0.33 ms | 0.87 ms | 0.71 ms |

`fdatasync` covers a whole file, so in one file a denial waits for the snapshot whichever goroutine writes it. Replacing the file puts two syncs and a rename in its way, whatever the size;
the two figures of that row differ by noise. With two files, the loss of the heads also costs no denial, and `heads` needs no conversion.
The price is that a head still costs an append and an `fsync`, and that a full disk stores no head.

## What each part gained

| Change | Before | After | How |
|---|---|---|---|
| A write in place to an open file, for open, append and `fsync` | 0.36 ms (0.28-0.65) | 0.38 ms (0.19-0.49) | five alternating runs of 2,000; `go test ./internal/role/agent/store -run - -bench DenialOnARealDisk -benchtime 2000x` against the old calls alone |
| The same, bare calls, interleaved one by one | 0.43 ms | 0.33 ms | the throwaway program |
| A lane of its own | waits out a head's hung sync | does not | `TestJ1ADenialWaitsForNoOtherFile` |
| No mark in the keys and no synced copy | six syncs | one, and an unsynced note | `TestJ2AFullDiskKeepsTheFirstDenial…`; `strace` counts 1,000 `pwrite64` and 1,000 `fdatasync` for 1,000 denials |

The host was loaded to several times its cores, and its file system has no journal to commit, so the first row shows no gain beyond its noise. The new code was quicker in four pairs of five.
Nor does the lab show a gain there: in four runs each of `smoke` on real disks, the median time to enforce a revocation was 34, 29, 35, 52 ms before, and 62, 43, 29, 41 ms after.

## The file

Two halves. A base in one has all that is to be kept, and records are added behind it. The next base goes to the other half, so beginning again is the same one write and one sync, and needs no room.
The room is written with zeros: the first write into an extent that is only allocated must sync the file's layout too.

A failed write ends the run, and the next is a base. A start writes the run again where it lies, unless the note names its last record.
It must not go to the other half first: that may hold the only durable run.

| Choice | Other option | Why not |
|---|---|---|
| The note copies the newest 4 KiB of denials | Only their digest | A machine that lost the file would believe the blocked machine, if that is its only source. 0.6.0 did not. |
| | All of them | Each denial would cost as much as all that are open. |
| Evidence stops at 48 KiB | Grow for it | A busy server holds a page for most slots. That is a snapshot, and denials would wait behind it. |
| Older files are read until they are outgrown | Convert and remove at once | A full disk cannot, and each step needs its own argument about power cuts. |
| A height that 0.6.0 put in the keys for a front stays | Lower it to the whole head | It cannot be told from a whole head that was lost, and an old proof would bring a revoked machine back. |

## What failed

The first version grew the file in place, with zeros. The length is as unsure as any other write: after a failed sync the next process saw the longer file and wrote a base beyond the durable end,
and the one after that found damage. The seeded test of failed syncs, kills and power cuts showed it at seed 245, when it had only been run to 150. Growing now replaces the file, as making it does. 6,000 seeds pass.

Eight rules were taken out in turn, and a test failed for each. For the room that only exclusions may take, that was by luck, through the fault above; the test that was meant for it had left a gap that one
exclusion fitted. It now has 500.

## Other files

`keys` and the caches are synced under another name before they are renamed, so no start reads unsynced contents. A failed sync of the directory is not modelled: journalling file systems turn read-only.

The servers' stores do not have the fault. Pebble writes whatever it replays from its log to a new table, and starts a new manifest, before it opens. `TestWhatAnOpeningReadsAfterAFailedSyncIsDurable` fails each sync in turn.

## Wrong guesses

- That the code would shrink by about 540 lines. The store grew by about 790, and the disks and the lane by 210. The estimate dropped the exclusions, the copy and the writer, and had neither evidence nor older stores.
- That the lab could not afford the room. In one of 3,000 machines, 40% of them far behind, the journals took 16 KiB of memory a machine, and their zeros none.
