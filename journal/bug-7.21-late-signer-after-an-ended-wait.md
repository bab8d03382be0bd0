# 7.21: a late signer does not vote after a `recover` that only ended a wait

**Found by** independent testing of the fix for 7.17, by a model.

**Showed as** a signer, restored in place, that waited for a height which the others never knew of. 0.7.0 lets it vote.

**Cause.** It remembers the height that it held, and only a full recovery ends that wait. Its status names the way out, which ends every token.

**Not fixed.** There was no time. The wait is on the safe side, since blocks were lost.

**Test.** `e2e/outside/restores/late-signer-after-an-ended-wait` is an expected failure.
