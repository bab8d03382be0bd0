# routes-1: a pause ended a starting agent

**Found by.** The report routes.

**Showed as.** An agent with a TUN device exited if it was paused for over 5 s while it set its fence.

**Cause.** The write to nftables has a deadline of 5 s, which ran out during the pause, and a failure of the first write is fatal.

**Fix.** A write of the fence that has run out of time is tried once more.

**Wrong guesses.** None.

**Cost.** A kernel that does not answer holds that write for 10 s.

**Test.** `machines/pause-in-a-start-ends-the-agent`. No test in Go pauses a process.
