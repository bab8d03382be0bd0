# The reserve, and the tmpfs copy that wins

**Problem.** A machine that could not store a head stored a summary of it: emptied slots, 4-byte tags, cut-offs, and sometimes a jump. A restored machine kept another summary, of the head that it gave up.
Each summary knew enough to refuse a peer, and too little to show that peer why ([8.38](bugs/bug-8.38-full-disk-remembers-a-rotation-without-its-block.md)), or forgot a kind of fact, such as a replaced secret.

**Rule.** Keep the head itself.

## A full disk

| Option | Verdict |
|---|---|
| Make `heads` two halves that are written in place | One mechanism, but a new format for the largest file. Not built. |
| Keep ballast, and free it when the disk is full | Whatever filled the disk takes the freed room, and it works once. |
| A second file of two halves, used only when `heads` fails | Chosen. It reuses the journal's code. |

The reserve also takes all the evidence, since it has room for every page. That removed the journal's three-part evidence and its lists for pages that did not fit.
A snapshot for each head would write about 20 GB a day on a full disk at 40,000 machines (10,000 heads of 2 MB), so heads after the first are jumps.

**Cost.** Two and a half to five times the snapshot on disk, and 256 KiB at least. A start reads all of it.
A machine that is upgraded on a full disk has no reserve. It notes the height of each head that it cannot store, and after a reboot needs a node with a head as high.

**Wrong guesses.**
- That `height` could vouch for `heads` as before. It now also names heads in the reserve, and the same head may be in `heads` only from a failed sync. Seed 7 of the J3 test lost a durable head that way. The reserve now counts at equal heights.
- That a machine which owes a height should wait for the whole roster. `TestLeapsCrashesAndALyingSourceCostOnlyTime` showed that a liar could then starve it. The height is a floor for entries instead.

## A restored disk

0.8.0 went back to the restored head, in case the servers had been restored too, and kept a list of whom the lost head had ended. That broke P3, and revived replaced keys and secrets.
Now that a branch can be [superseded](branches-and-runs.md), the tmpfs copy simply wins, and `store/lost.go` is gone.

**Cost.** If a whole fleet is restored and its hosts keep running, the machines prove that later blocks were sealed, and the servers stop at the gap until `recover`. They used to go on unaided, by forgetting those blocks.
Six scripts that asserted that now run `recover`, or reboot the hosts. They found a panic in the reclaiming of a slot.

## A write that hangs

A killed agent kept its ports for as long as one thread was in a write ([8.24](bugs/bug-8.24-restart-on-hung-disk-passes-nothing.md)). That entry calls this unfixable, but the ports belong to the table of descriptors, and not to the process.

| Option | Verdict |
|---|---|
| Write through a child process | A second resident program on every machine, and a protocol for its calls. Not built. |
| Write on threads that have unshared the table | Chosen: `disk.Detached`. Such a thread keeps the lock that bars the next writer, and nothing else. |

The first version let the store hold the journal's `os.File`. A role that restarted within the process dropped it, and the garbage collector closed that descriptor's number in the *process's* table, which broke control connections at random. The end-to-end scripts that join twice found it. The file now never leaves its thread.

The second version closed every descriptor that it did not know to be needed. `go test` logs each opened file to a descriptor of its own, from any thread, and so failed. Now only sockets, devices, pipes and locked files are closed.

The hop to that thread adds 0.07 to 0.12 ms to storing a denial, on a host at load 130 (`BenchmarkPut`). Enforcement does not wait for it.

`daemon/succession.go` stays. A stop still has to get past the control socket's removal, and the next agent must still not write until the last write has landed.
