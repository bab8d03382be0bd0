# 4.14: on btrfs a read-only signer could not revoke, and was said not to run

**Found by** independent testing of the fixes to monitors, by a model.

**Showed as** "no meshlock process is running" from every command, beside a running signer and its spare socket.

**Cause.** The lock's holder was looked up in `/proc/locks` by device and inode. On btrfs that list has the file system's device, and `stat` the subvolume's.

**Fix.** A lock with the right inode number on another device counts if its process has this very file open. Subvolumes repeat inode numbers, so the number alone would not do.
A caller that may not look at that process's files believes it only if it runs as root or as the lock's owner.

**Tests.** `TestTheHolderIsFoundThoughTheKernelListsAnotherDevice`; `revocations/read-only-btrfs-signer-cannot-revoke`. The case of a caller that may not look has no test.
