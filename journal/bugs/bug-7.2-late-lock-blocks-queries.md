# 7.2: one signer's leftover lock blocked joins and queries

**Found by** independent testing of servers, and again in a judged record of requests, by models.

**Showed as** `list` and a join that exited with 5, with all 15 servers ready, until some other update was sealed.

**Cause.** The leader looked at locks only until its first quorum, and a query confirmed nothing once any report held one.

**Fix.** Both halves. A query needs a quorum without a lock, whatever the others say: that is what it would have gone by had they been slower. And an idle leader
seals a lock from any report. It asks each signer that becomes able to vote, and all with each beacon. The second half is needed when the locked signer is part of the only quorum.

**Cost.** One roll call in 10 s on a quiet log.

**Tests.** `TestALockThatTurnsUpLateHoldsUpNoQuery`, `TestALockThatNoRollCallShowedIsFoundWhileTheLogIsQuiet`; `e2e/outside/servers/late-signer-with-a-lock`.

The mutant "leader leads without a roll call" survived 3,000 seeds after this, because late reports now repair what it breaks. It takes out both ways, and is caught again.
