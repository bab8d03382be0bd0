# contracts-1: in userspace mode a slow reader lost the end of a whole transfer

**Found by** the report contracts-1. Going through the other ways in which a stream can end found two more losses.

**Showed as** 127 kB of 1 MiB and then a reset, after a pause of 15 s.

**Cause.** The relay closed a socket once its bytes were in the kernel's buffer. Linux gives up on a closed socket whose reader pauses, and the short retries of [8.10](bug-8.10-userspace-tcp.md) made it do so within seconds.
The relay also took any failure of a connection for a cut, even one that came after the stream's clean end. So it dropped acknowledged bytes if the reader wrote to a sender that had closed, or if the sender's host vanished afterwards.

**Fix.** A relay keeps each side open until its bytes and their end are acknowledged, or the connection is over. A stream whose end had arrived counts as whole, whatever came next.
The mesh side is kept open too, because the agent keeps contact only with the peers of open sessions.

**Wrong guess.** gVisor's `EventRdHUp` does not say that the end arrived: a failed endpoint reports every event.

**Cost.** A reader that never reads holds one of its port's 4,096 places, as it does in mid-transfer. If the agent stops meanwhile, that reader gets a reset.

**Tests.** `TestWhatWasSentWholeReachesAPausedReader`, `TestWhatWasSentWholeOutlivesItsSendersHost`; `connections/paused-reader-loses-the-tail`. `TestAWriterThatNeverReadsLearnsThatTheOtherEndHasClosed` guards against a hang that the wait could cause.
