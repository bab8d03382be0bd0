# roaming-6: connections to a machine that rotated and was then cut off were not reset

**Found by** the report roaming-6, on real processes.

**Cause.** A former peer was judged by its old credential. The head called that outdated, and never looked at its vouch.

**Fix.** The machine's binding shows that it still has that vouch, so it counts as cut off. It costs nothing.

**Left.** While agents of 0.8.0 are supported there are no bindings, and the roster cannot tell that rotation from a re-vouch.

**Tests.** `TestACutOffEndsConnectionsWithAPeerThatHasRotatedSince`; `connections/rotated-peer-is-cut-off-with-no-reset`.
