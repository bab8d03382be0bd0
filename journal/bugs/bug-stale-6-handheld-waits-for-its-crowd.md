# stale-6 After a mass suspension, handhelds missed their resumption for many minutes

**Found by** the report `stale`, on real processes.

**How it showed.** Two handhelds of a suspended depot of 400 had stale relays. Both were still suspended 401 s after their resumption.

**Cause.** A machine of a denied crowd took its turn to look outside, up to 2 s for each of the crowd, so that the depot's line stays free for the blocks. That applied to handhelds, which do not use the line, and to suspended machines, which the tree goes on serving.

**Fix.** Neither waits for a turn now. Only settled machines whose denial has not yet come in a block do.

**Test.** From outside: `resumed-handheld-waits-for-its-crowd`.
