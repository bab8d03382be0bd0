# 1.3 A corrected cut-off sent no denial

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** With the replicas down, an approved correction, or the theft of a retired key, shut nobody out.

**Cause.** As in [1.1](bug-1.1-weaker-removal-ends-a-stricter.md): the denial counted as settled from the start.

**Fix.** The same test of strictness decides whether a removal is open, whom it refuses, and whether it has lapsed. It costs nothing.

**Tests.** `TestARemovalIsSettledOnlyByOneAsStrictAndStaysSettledWhenThatIsCorrected`, `TestAnotherSignersRemovalDoesNotHoldOnToACorrectedCutOff`. From outside: `signers/corrected-cut-off-waits-for-seal`.
