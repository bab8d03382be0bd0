# Closed TCP connections pushed a live UDP flow out of the filter

**Found by** the report `filter`, on real processes.

**How it showed.** After 17,000 short connections, the next answer was dropped.

**Cause.** A full table dropped what would expire first, and a closed connection lasts as long as a UDP flow.

**Fix.** Closed connections go first.

**Test.** `TestClosedConnectionsMakeWayBeforeALiveUDPFlow`, and `access/closed-connections-push-out-udp`.
