# A wait passed while a suspended depot talked to the thief

**Found by** the report `tiller`, on real processes.

**How it showed.** A depot was cut off and then suspended. `revoke --wait` of one of its machines exited with 0, and the others still talked to that machine.

**Cause.** The census left out every suspended machine, and the wait excused any unreached machine that was cut off, blocked or reinstated. Each is out only once it has heard so.

**Fix.** A wait counts every machine in the roster, but for those that it is about and those that are being revoked. Idle machines count too, since one may be running behind a broken line (life-10). Remembering who had confirmed its suspension was considered: it would differ between signers and end with a restart, and a member that is off fails the wait anyway. The cost is that suspended machines which are off use up a depot's share under `--allow-unreached`. A revoked machine that has not heard can still talk to the thief, and no wait speaks for it.

**Test.** `TestAWaitCountsEveryMemberThatMayNotHaveHeardThatItIsShutOut` and `monitoring/wait-passes-a-suspended-site-that-talks-to-the-thief`.
