# An idle pod left although its token could not admit it

**Found by** the report `tiller`, on real processes.

**How it showed.** A pod that was suspended as idle left, its join was refused, and `resume` could no longer bring it back.

**Cause.** The agent left before anyone had judged its token, and never read the token's file again.

**Fix.** It reads the file again, and keeps its identity while a replica calls the token spent: see [the design](../when-a-pod-joins-again.md).

**Test.** `TestAReplicaSaysThatATokenIsSpent` and `ends/idle-pod-leaves-though-it-cannot-join-again`.
