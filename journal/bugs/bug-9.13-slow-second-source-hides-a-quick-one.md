# 9.13 A slow second source kept a head from trying a quick replica

**Found by** independent testing of the fix for [9.8](bug-9.8-slow-replica-holds-a-depot.md), by a model. It was never released.

**Cause.** A head dialled another replica only if no link had more, so one that had was chosen again and again. A queue at that source also passed for a full line.

**Fix.** A head whose download drags on dials all other replicas, every 30 s. One whose handshake is quick is asked next, whatever the last trial has shown, and ends one that would need over 20 s more.
Cost: up to two handshakes in 30 s on a line that really is slow.

**Tests.** `TestASlowSecondSourceHidesNoQuickOne`. From outside: `slow-second-source-hides-a-quick-one`, also with `peer`, which now take 23 to 28 s.
