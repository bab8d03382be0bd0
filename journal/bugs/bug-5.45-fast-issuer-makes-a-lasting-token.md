# 5.45: one signer's fast clock gave tokens a far longer life than was asked for

**Found by** independent testing with jumping clocks, by a model. 0.7.0 has it too.

**Showed as** a token for 5 s that was good for three days. By reading, a permit got its expiry the same way, and one fetch on such a clock spent a day that was yet to come.

**Cause.** Tokens were dated by the later of the signer's clock and the network's, which is the safe side only for judging them.

**Fix.** Tokens, permits and a permit's day go by the network's time, once the signer's clock is over a second ahead of it. They still expire by the later clock, so the signer refuses a lifetime that is less than twice its lead.

**Cost.** That refusal. After a start, `token create` waits until the signer has heard a quorum's clocks.

**Left.** For up to 10 s after most signers' clocks have been set back together, a new token is dated by what they said before.

**Tests.** `TestAFastSignerGivesNoTokenALongerLifeThanWasAskedFor`, `TestAFastClockNeitherEarnsNorSpendsAnotherDay`; `tokens/fast-issuer-makes-a-lasting-token`.
