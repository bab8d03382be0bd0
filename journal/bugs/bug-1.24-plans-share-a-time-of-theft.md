# 1.24: one command's plan changed another's time of theft

**Found by** independent testing of removals, by a model.

**Showed as** a revoked machine that was back in, when any other plan was made on the heir while a removal waited at its question. The other way, a dry run lent its time to a removal by height, and a thief's victim was revoked for good.

**Cause.** A removal is proposed with the height that its plan showed. The signer remembered the plan's time for that, in one place for all commands.

**Fix.** A plan changes nothing. The request that proposes has the time beside the height.

**Cost.** A removal by a time needs a command of the signer's version.

**Tests.** `TestADenialFromBeforeTheTimeOfTheTheftIsSealedThoughNoBlockFollowedIt`, which now makes other plans in between; `signers/another-plan-drops-time-of-theft`, `restores/dry-run-lends-its-time-of-theft`.
