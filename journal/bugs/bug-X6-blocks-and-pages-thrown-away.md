# A late machine threw away blocks, and fetched a roster that it had passed

**Found by** tracing overloaded runs of the lab (X6).

**How it showed.** A leaf missed a wave after it had pinged its parent. Another fetched pages for nothing, and then warned that an honest source was "on another branch of the log".

**Cause.** A ping asks for what follows the head. The blocks of its answer were dropped, though the parent took them as sent. A roster's manifest was accepted although the head had passed it meanwhile.

**Fix.** Those blocks count as pushed, and that manifest ends the jump. No cost.

**Tests.** `TestBlocksThatAnswerAPingAreKept` and `TestPagesOfAHeadThatTheMachineHasPassedAreNeitherFetchedNorCalledAnotherBranch`.
