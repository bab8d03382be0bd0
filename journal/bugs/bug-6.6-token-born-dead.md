# 6.6 A signer that was behind issued a dead token

**Found by** independent testing of the clients' record, by a model.

**How it showed.** A depot was closed, and a signer whose link was down then issued a `valid` token for it. Every join was refused.

**Cause.** The token's record had the count of closures of an unconfirmed head.

**Fix.** A quorum confirms the head before a depot's token is issued, by command or by permit. Cost: in an outage that exits with 5, where 0.7.0 issued it. No machine could have joined with it until the outage ended. Tokens without a depot need no quorum.

**Tests.** `TestScripts/stale_signer_tokens`, whose last part required the old behaviour, and now requires it only without a depot. From outside: `tokens/token-born-dead-on-lagging-signer`.

**Not chosen.** Making the token work. To a signer that is cut off, a closure just before the issue looks like one just after, which must end the token. Only the coordinator's date would tell, and a hijacked one sets that.

**KW6** is the same limit for queries: a denial that is unsealed may be held only by nodes that a quorum cannot reach, so no confirmed head can show that there is none. The manual says so.
