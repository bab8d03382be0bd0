# 5.15 Refused fetches used up a permit's day

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A signer that was proposed for retirement refused two fetches, and afterwards said that the day's tokens already admitted 100. A permit for tokens of over five years was accepted, and no fetch worked.

**Cause.** The count was written before the signer was asked, and a refusal gave nothing back.

**Fix.** The signer is asked first whether it may issue, also for `permit create`, and a refusal after the count refunds it. A crash still never gains allowance. The life is checked when the permit is made, and capped for stored ones. No cost.

**Tests.** `TestScripts/permit_refused_fetch`. From outside: `refused-fetches-spend-the-permit`.

**KS17 has no fix.** A disk that is rolled back to before an unsealed withdrawal, or to the start of the day, is the same as one on which neither happened, and no other node has heard of them.
`permit withdraw` exits with 5 until it is sealed. Logging each fetch would keep the count, and would put 2,000 more updates a day before every machine.
