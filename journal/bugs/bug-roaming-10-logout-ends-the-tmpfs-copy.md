# roaming-10: after a logout an agent without root never made its tmpfs copy again

**Found by** the report roaming-10, on real processes.

**Cause.** The folder was made once for each process.

**Fix.** It is made again before each new file, at the cost of one system call.

**Tests.** `TestAVolatileFolderThatWasRemovedIsMadeAgain`; `machines/logout-ends-the-tmpfs-copy`.
