# 7.26: a thief's bare claim of lost blocks stalled a joint start

**Found by** a review of the fix for [2.19](bug-2.19-restored-signers-pass-over-one-that-knows.md), by a model. That fix had caused it.

**Showed as** no seal after a power cut, until `recover` ended every token. One signer's `held-a-log` had been edited.

**Cause.** Its word of a greater height had no proof. A seal had been thought to be a gap that `recover` refuses, but it need not be taken for a head.

**Fix.** `held-a-log` and `last-vote` keep their head's seal, and the former also the last seal of each earlier set of voters. The word carries two of them, and counts for the height that the hearer's own voters
have sealed, in its epoch or a later one. So a seal that a recovery has given up counts no more, unless the lost blocks had themselves begun an epoch.

**Cost.** About 1 KB more in each vote's second copy. A signer whose two files have no seal holds up only itself.

**Tests.** `TestAStolenSignersClaimOfLostBlocksHoldsUpNoStart`, `TestLostBlocksAreProvedThoughTheyChangedTheSigners`, `TestALastVoteProvesLostBlocksThatThePastHadYetToNote`. Script: `trust/thief-claims-lost-blocks`.
