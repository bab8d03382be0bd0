# Userspace TCP under loss

## The problem

RACK was switched off because [a sender gave up after 16 quick copies of a segment](bugs/bug-userspace-sender-gives-up-after-quick-losses.md). Without it, a lost copy or a lost last segment waits for a timer of 200 ms. At 1% loss and no delay, one stream fell from 400 to 190 Mbit/s.
The earlier measurement missed that, because it had a round trip of 20 ms, where the congestion window is the limit.

## The choice

The fault was the limit, which counts copies, and not RACK. That note rejected a higher count, which keeps a dead peer for hours, and a limit by time, which ends a paused reader's connection.
A third limit has neither fault: 15 timeouts in a row with nothing heard. The stack counts both, and each connection was already looked at twice a second. RACK is on again.

`e2e/outside/connections/userspace-under-loss` ran on both commits in turn, on a quiet host with 32 cores. Each figure is the median of three runs of 4 s.

| | Mbit/s | Slowest and fastest run |
|---|---|---|
| Without RACK | 122, 115, 107 | 82, 159 |
| With RACK | 263, 244, 334 | 181, 384 |

That is 2.3 times as fast, where the regression was 2.1 times. It is short of 400 Mbit/s on this host, and 0.9.0 was not measured here.

A connection whose peer answers, but never gets one segment, is now kept for as long as the peer answers.

## RACK is off again

That choice was wrong. The benchmark had only steady, light loss. After heavier loss RACK left senders with no timer (libs-5), or at two segments for each timeout (roam-8). Both are inside gVisor, and a connection must finish or fail.

The limit by timeouts existed only for RACK, and is deleted. The stack's own limit of 15 copies also ends a connection whose peer answers but never gets one segment.

A test with 1,000 downloads at 10% loss then showed [a second hang](bugs/bug-userspace-sender-waits-for-a-window.md), which has nothing to do with RACK. Raising small windows on arrival would also cover older peers, but needs each connection's scale, which the stack does not tell. So they are raised on the way out.

The cost is the table above: at 1% loss and no delay, one stream gets 107 to 122 Mbit/s where it got 244 to 334. That was not measured again.
