# A userspace sender gave up a connection within a second

**Found by** CI on a busy host, in which `TestADownloadOutlivesALostSegmentWhileBuffersAreShort` failed once.

**How it showed.** One segment was lost for 2 s, and the download was reset after 15 s.

**Cause.** gVisor gives up a connection once a segment has been sent 16 times. With RACK it sends another copy whenever a later segment is acknowledged, so that can take only 16 round trips. The reader's keep-alive then met no connection.

**Fix.** RACK is off. After one quick copy, the rest follow the timer, which doubles. That cost too much, and [another fix](../userspace-tcp-under-loss.md) has replaced it.

**Wrong guesses.** A higher count would keep a dead peer's connections for hours. A limit by time would end those of a paused reader.

**Cost.** A lost copy, or a lost last segment, waits for the timer. At a round trip of 20 ms, as medians of three on a busy host, throughput is the same as on 0.9.0 at 1% and 5% loss. With 1% and 5% of packets reordered it is 31% and 22% lower.

**Test.** `TestADownloadOutlivesManyQuickLossesOfOneSegment`, which failed before in the same way.
