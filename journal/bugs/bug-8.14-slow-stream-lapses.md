# 8.14 A slow UDP stream lapsed behind NAT

**Found by** independent testing of the fix of 8.2, by a model.

**How it showed.** A feed with one datagram every 4 s stopped for good when its server rotated after two minutes.

**Cause.** A stream counted as a connection for two minutes after each 16 packets with none in return, and the agent's own pings began that count again.

**Fix.** Once it is a stream, every packet renews it. No cost.

**Tests.** `TestAStreamThatHasSlowedStillCountsAsAConnection`. From outside: `depots/slow-stream-lapses-behind-nat`.
