# 1.1 A weaker removal ended a stolen signer's

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** With no quorum, a retirement and then a removal as stolen were approved. The retirement was sealed first, and the thief's machines were back for good, with no alarm.

**Cause.** A removal's denial counted as settled once the signer had any hand-over.

**Fix.** `Denial.Unmet` is the one test: a removal is settled by a hand-over at least as strict, in any epoch from the one that it was approved in. So a later correction
by a height does not bring it back, and the copies of older hand-overs in its authority ask for nothing. Until then it stays in force, and its approvers approve it again as a correction.
Whom it keeps counts too: no block may keep a machine that an open removal shuts out, and a renewal drops those.
Cost: of two approved removals of one key the stricter wins in either order. To move a cut-off later, or keep a forgotten machine, the operator acts after the seal.

**Tests.** `TestARemovalIsSettledOnlyByOneAsStrictAndStaysSettledWhenThatIsCorrected`, `TestAStricterRemovalIsSealedAfterAWeakerOne`, `TestARemovalWaitsRatherThanKeepAMachineThatAnotherShutsOut`. From outside: `signers/weaker-removal-ends-stolen-removal`.

**What failed.** The first version compared only cut-offs at renewal, and let one of two removals that held each other back go first. In 200 seeds of the simulation that let a kept machine back in 5 times, and left 4 removals unsealed.
