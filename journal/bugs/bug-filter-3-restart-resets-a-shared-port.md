# A restart reset allowed connections at a port that both listens and calls

**Found by** the report `filter`, on real processes.

**How it showed.** Both of a hub's connections were reset, under rules that allowed everything.

**Cause.** The record knows each connection's caller, but the filter was told only each port's uses.

**Fix.** The filter takes up the connections at such ports from the record. One that it forgets later, after five quiet days or among 16,384 with that peer, is still refused.

**Test.** `TestARecalledConnectionAtASharedPortGoesOnWhileItsCallIsAllowed`, and `access/restart-resets-shared-port`.
