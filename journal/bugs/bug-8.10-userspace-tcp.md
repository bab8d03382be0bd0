# 8.10 Userspace connections hung, and slow readers filled the memory

**Found by** independent testing of the connectors, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After a caller's restart, 6% of its connections hung for 15 s. | gVisor ignores a SYN for ports in TIME-WAIT unless its number is higher, and a restarted stack draws new ones. | Such a SYN ends the wait. |
| A stream of small writes stood still for 44 s after its reader came back. | gVisor charges each segment's overhead to the buffer, and silently drops what it has offered a window for. The sender backs off. | When that happens with nobody reading, the segments are packed into plain bytes and the buffer is halved, until the window closes properly. |
| 640 slow readers took 799 MiB. | Each connection could hold 1 MiB or more each way, with no total. | Each has 32 KiB each way, and borrows up to 1 MiB from a pool of 96 MiB while it is busy. 1,000 slow readers take 240 MiB, and 4,000 take 544 MiB. |

**What failed.** With the second fix, the script still failed in one run of three. The first guess was segments behind a gap that fill the halved buffer. That can happen, and the buffer now
grows again for it, but it was not the cause. `ss` showed the relay's own loopback socket backing off: Linux 7.3 also drops a small segment for a program with a small buffer
that does not read. Loopback sockets now retry at least every 2 s (`TCP_RTO_MAX_MS`). Switching off gVisor's RACK, which recovers slowly from a dropped tail, cut throughput at 2% loss to a fifth, and was undone.

**Cost.** A send buffer no longer grows beyond 1 MiB, nor does a receive buffer. Between two stacks with a round trip of 100 ms and no loss, one stream gets 4.3 MB/s, where 0.7.0 got 18.4 (three runs each). With buffers of 4 MiB it gets 18.8, so the limit is the whole cause. While hundreds of readers are stalled, a new connection may get only 32 KiB.

**Tests.** `TestACallerThatHasRestartedCanUseItsOldPorts`, `TestAStreamOfSmallWritesGoesOnWhenItsReaderDoes` and `TestReadersThatTakeNothingHoldBoundedMemory`. From outside:
`connections/connections-hang-after-caller-restarts`, `connections/paused-reader-stalls-after-resume` and `connections/slow-readers-fill-memory`.
