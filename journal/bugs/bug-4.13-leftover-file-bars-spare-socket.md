# 4.13: another user's file in /dev/shm kept a read-only signer from revoking

**Found by** independent testing of the fixes to monitors, by a model.

**Showed as** exit 5 from `revoke`, after a killed run as root had left its spare socket, or any user had made a file of that name.

**Cause.** The name was fixed, in a sticky folder.

**Fix.** The name ends at random. A command tries each socket of the lock's, and talks only to the process that holds the lock, as before. A server removes the leftovers that it may.

I looked for a simpler mechanism. Going by the server's user alone would send commands to root in a container that shares the folder.
If both ends show a handle on the lock, the one that goes first gives an impostor what it lacks. An abstract socket does not cross network namespaces.

**Tests.** `TestNothingThatLiesInSharedMemoryBarsTheSpareSocket`; `hosts/leftover-file-bars-spare-socket`, also with `BY=user`.
