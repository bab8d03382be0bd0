# After a crash, the log said that a server had tried to call its callers

**Found by** the report `filter`, on real processes.

**How it showed.** Each caller's old connection gave a line for a refused outgoing call.

**Cause.** The filter takes a port that it knows nothing of for one that called, and told of that guess.

**Fix.** It still refuses such a segment, and tells of no call.

**Test.** `TestASegmentForAPortThatWasNeverUsedIsRefusedAndToldAsNoCall`, and `access/log-invents-a-refused-call`.
