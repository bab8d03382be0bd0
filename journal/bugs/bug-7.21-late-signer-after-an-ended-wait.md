# 7.21: a late signer does not vote after a `recover` that only ended a wait

**Found by** independent testing of the fix for 7.17, by a model.

**Showed as** a signer, restored in place, that waited for a height which the others never knew of. 0.7.0 lets it vote.

**Cause.** It remembers the height that it held, and only a full recovery ends that wait. Its status names the way out, which ends every token.

**Fix.** The signer remembers the first block of every epoch that it has stored, and not only recoveries. A head that is lower than it has held, in an epoch that it never stored,
shows that approvers have gone on without those blocks. It then stops waiting for them, and still needs a quorum and the machines' word.

**Tests.** `TestALateSignerVotesAfterTheOthersHaveEndedTheirWait`. Script: `recovery/late-signer-after-an-ended-wait`.
