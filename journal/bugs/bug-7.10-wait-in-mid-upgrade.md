# In mid-upgrade, `recover` could not end the signers' wait

**Found by** independent testing of restores, by a model.

**Showed as** an approved end of the wait that two signers of 0.6.0 ignored. The two others voted, and so refused a second `recover`.

**Cause.** 0.6.0 obeys only a recovery in full.

**Fix.** The survey finds the signers that have yet to vote and do not say that they wait for machines. If a seal needs them, `recover` refuses before anything is approved, and names the two ways on.
`recover --end-tokens` then resumed sealing with two signers of 0.6.0, on real processes. Choosing that unasked would end every token without the operator's word.

**Tests.** `TestASurveyNamesTheSignersThatWouldNotEndTheirWait`. Script: `restores/wait-not-ended-in-mid-upgrade`.
