# roaming-1: a lost packet hung a userspace download for good

**Found by** the report roaming-1, on real processes.

**Cause.** With the pool low, a receive buffer that seemed empty was cut to 32 KiB. Segments behind a gap overfilled it, so gVisor dropped every segment, also the one that would close the gap.

**Fix.** A cut buffer that then drops segments and delivers nothing gets its size back, until the gap closes. gVisor offers no way to see those segments beforehand.

**Cost.** Such a connection may wait for one more retransmission, and the pool may be overdrawn by what it had taken back.

**Tests.** `TestADownloadOutlivesALostSegmentWhileBuffersAreShort`; `connections/lost-packet-hangs-a-download`.
