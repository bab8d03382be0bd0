# `audit --at TIME` called a machine the same throughout, though it had changed in between

**Found by:** newuser-8, and a lead of that report.

**Showed as:** It denied a node key that was current at the time. It could also miss that a corrected cut-off had let a machine in for a while.

**Cause:** It compared the answers at the two ends of the span. The key was at neither, and a correction leaves the credential as it was.

**Fix:** A key finds its machine at every height, as on a server, so a rotation makes the ends differ. A note says when the key was not the one in use. A span with a corrected cut-off is refused.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestAMachineThatChangedAndChangedBackIsNotTheSameThroughout`.
