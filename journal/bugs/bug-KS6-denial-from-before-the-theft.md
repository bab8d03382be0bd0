# KS6: a stolen signer's removal ended denials that were known to be genuine

**Found by** a review of [the argument](../denials-that-lapse.md) that no node can tell, by a model.

**Showed as** a revoked machine that was let in. Its signer had gone off before it could seal the denial, and was later removed as stolen.

**Cause.** A denial's own date proves nothing. But the other signers know when it reached them, and the removal's cut-off is a block from before the theft.

**Fix.** A signer notes its height when another's lone denial comes into force, and stores that once a block has passed. If that is below the cut-off of a removal as stolen, the heir approves the revocation unasked, and so do the others that noted it.
That also holds for a denial which the thief has since displaced or hidden. Each notes no more than the issuer's budget, and the heir chooses, so a thief who shows signers different denials gains nothing.

In an outage no block follows the denial. So if the cut-off is given as a time, the heir also goes by when the denial reached it, on a clock no slower than most signers'. The others follow it for any denial that they have had in force.
A first attempt noted the time with the proposal, but the command proposes the height that its plan showed. A second let a dry run's time stand, which independent testing by a model found (`signers/dry-run-fixes-time-of-theft`).
The plan still lists such a machine among those whose revocation ends.

Signers that got the denial as they started noted nothing, and so did not follow the heir. They now note it once they have caught up
(independent testing of tokens, by a model; `TestSignersThatGetADenialAsTheyStartFollowTheHeir`, `signers/restarted-signers-do-not-follow-the-heir`).

**Left.** The machine is let in from the removal's denial until those approvals have met, which needs a replica. A denial with no block between it and a cut-off that is given as a height may be the thief's, and so still lapses; so does one that the heir never held. The heir forgets the times when it restarts.

**Tests.** `TestAStolenSignersDenialFromBeforeItsCutOffIsSealedByTheOthers`. `TestADenialFromBeforeTheTimeOfTheTheftIsSealedThoughNoBlockFollowedIt`. `signers/stolen-signers-revocation-ends` passes with `timed`, and with a height is an expected failure.
