# 8.31 One stalled handshake kept a pair apart for 16 s after a restart

**Found by** independent testing of the fix for [9.8](bug-9.8-slow-replica-holds-a-depot.md), by a model. It was never released.

**Cause.** The end that was dialled took one flight of TLS, with its repeats, for the path's round trip. Both ends then made no new contact for five times that.

**Fix.** That rest is 3 s at most, and the end that is dialled believes no more than 0.6 s. Cost: more second contacts on a line whose queue is longer.

**Test.** `stalled-handshake-delays-recontact`, which now takes 2.5 s. It has no test in Go.

**What is left.** With `callee` the script takes 5.0 s and fails, as it does on 0.7.0. The caller's tunnel waits 4.5 s before it calls a slow path silent. A lower figure was not tried, since a path that really takes 2 s needs that long for its first exchange.
