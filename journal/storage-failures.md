# A storage engine that does not exit

## The problem

A node with a full or failing disk must report it, acknowledge nothing and recover. Pebble does otherwise. Its
source panics when a write to its log fails, and calls `Logger.Fatalf` when a write to its manifest fails, which
can be on one of its own goroutines.

## Options

Only the last was built.

1. **Let the process die,** and leave it to a supervisor. Nothing is then left to report the error, and a process
   that holds several nodes loses them all.
2. **Recover the panic, and return from `Fatalf`.** A background goroutine's panic cannot be recovered from outside,
   and the panics in the commit path leave locks held, so the store could not be closed.
3. **Never show pebble a failed write.** A file system wrapper, the fuse, records the first failure. From then on it
   lets nothing reach the disk and tells pebble that all went well. The store checks the fuse after every call.

With the fuse, the disk after a failure is a disk after a power cut, which pebble is built to recover from.
`TestFailureOfEachFileOperationIsAnErrorAndLosesNothing` fails each file operation in turn, and reopens both the
files as they are and what a power cut would leave of them.

## What the power-cut test found

I assumed that pebble was safe at any cut. The replica's power-cut test passed on its first run and failed on a later
one: the store would not open, because a marker named a manifest that did not exist. Pebble creates the manifest, then
the marker, and only then syncs the directory, so a cut may keep the second entry and lose the first. The code that
replaces the manifest at each opening has the same order.

The fuse now syncs the directory before any marker is created. `TestStoreOpensAfterAPowerCutAtEachWrite` takes 12
random outcomes of a cut at each write, about 1,500 in all. It failed at the 97th without the fix. This was seen on
pebble's model of a file system; I did not try to produce it on a real one.

## A damaged store

A signer or replica with a damaged store used to exit and wait for an operator, whose only remedy was to move the store aside.
The daemon now does that itself. Three things shaped how:

- **Starting empty is not safe enough.** It throws away a signer's record of votes even when only a row of the ledger is bad.
  So the record is carried over when it can be read.
- **An operator was also a brake.** If one bug damaged every store, every node would start empty, the roll call would find a
  quorum at height 0, and they would seal a second block 1. The salvaged record prevents that. For stores that do not open at
  all, a signer with a store set aside does not vote from an empty log. `TestDamageToEveryStoreAtOnceStartsNoRivalLog` tries each
  alone, and with either removed the signers did seal a rival block 1.
- **Keeping only the latest store** would let a second fault erase the one full copy. The first and the latest are kept.

Pebble's source marks only some damage as corruption: a table of the wrong size is a plain error. So any failure to open counts as
damage unless it carries a system error other than "no such file".

## Damage to the end of pebble's log

Pebble takes damage near the end of its newest log for a torn write. With three small synced batches in a closed store and one bit
flipped in the first, second or third, it opened without an error and had lost that batch and those after it.

A machine needed [a note of its height](machine-store.md#the-last-record) for this, because it must pass traffic on its disk's word
alone. Signers and replicas never do: the result is an old disk, which they assume at every start. A signer votes only after a quorum has
answered a fresh nonce, and a leader proposes only after the roll call. As with any old disk, a signer that lost a vote counts against
the tolerance at that height, and nothing reports the loss.
