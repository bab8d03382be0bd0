# roaming-4: a killed agent with a forward kept its lock on a hung disk

**Found by** the report roaming-4, on real processes.

**Cause.** A forward's binding was written on a thread that shared the process's descriptors.

**Fix.** Bindings, their reserve and the file `mode` are written on detached threads, at the cost of a thread for each write.

**Left.** The writes of a join, and of an image's first identity, are not detached.

**Test.** `connections/forward-on-a-hung-disk`. There is no test in Go.
