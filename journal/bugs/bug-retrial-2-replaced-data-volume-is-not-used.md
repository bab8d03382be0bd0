# retrial-2: an agent that stayed root did not use a replaced data volume

**Found by** the report retrial-2.

**Showed as** a `rotate` that still failed for want of space after a volume with room had been mounted on `data`, in another user's directory.

**Cause.** The fix for [K15](bug-K15-root-follows-a-data-link.md) opened the folder once, and went by that handle for good.

**Fix.** Each call opens and checks the folder anew. The first handle serves only while `data` is a link that must not be followed.

**Cost.** A few more system calls for each operation on a file, in such a directory only.

**Left.** The first handle keeps the old volume busy, so it takes `umount -l` while the agent runs.

**Tests.** `TestRootWritesToADataFolderThatHasReplacedTheFirst`; `machines/replaced-data-disk-is-not-used`.
