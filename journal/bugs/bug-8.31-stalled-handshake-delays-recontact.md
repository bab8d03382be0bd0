# 8.31 One stalled handshake kept a pair apart for 16 s after a restart

**Found by** independent testing of the fix for [9.8](bug-9.8-slow-replica-holds-a-depot.md), by a model. It was never released.

**Cause.** The end that was dialled took one flight of TLS, with its repeats, for the path's round trip. Both ends then made no new contact for five times that.

**Fix.** That rest is 3 s at most, and the end that is dialled believes no more than 0.6 s. Cost: more second contacts on a line whose queue is longer.

**The caller's end.** If the callee restarted instead, the script took 5.0 s, as it does on 0.7.0. The caller took half its dial for the round trip, and so its tunnel gave the peer the longest time to answer.
A lower limit would break a path that is really that slow. But a new session's first packet takes a round trip at least, so the tunnel now lowers its figure to the time that this took (`heardFrom` in `tunnel/route.go`).
Cost: if a line's queue drains for that handshake and fills again, the peer gets 1.5 s until a probe has measured it.

**Tests.** `TestASlowHandshakeDoesNotPutOffTheContactAfterARestart`, `TestAQuickHandshakeCorrectsASlowContact`, and `stalled-handshake-delays-recontact`, also with `callee`.
`TestAPeerOnASlowPathIsNotCalledSilentBeforeItCouldAnswer` claimed a slow path on a quick one, which is this bug. Its path now has that delay, and its limit is the same.

**Left.** If WireGuard's first handshake stalls as well as the contact, the path passes for slow for up to 20 s, and a restart in that time costs 5 s (read, not run).
