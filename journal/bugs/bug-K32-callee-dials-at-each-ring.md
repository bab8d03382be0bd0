# A slow callee dialled the relay again at each ring

**Found by** tracing `firm-peak-fifth` (K32).

**How it showed.** Several links for one call.

**Cause.** A relay repeats its ring every second until the callee has come, and the callee took each ring for a new call.

**Fix.** The callee ignores a ticket for which it is already on its way. If that dial fails, the next ring starts another.

**Test.** `TestACalleeGoesToTheRelayOnceHoweverOftenItIsRung`.
