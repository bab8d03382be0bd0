# 5.10 A token run on another signer overwrote working tokens

**Found by** independent testing of the operator's daily tools, by a model.

**How it showed.** In a depot that had once been closed, the repeat replaced every row, and one row admitted two machines.

**Cause.** Only the issuer knew when a token was issued, so others took any closure or recovery to have ended it.

**Fix.** A token pins the height of its issue. Any signer compares that with the heights of the last recovery and the depot's last closure. Cost: for a depot that was ever closed it reads the log since the token, off its event loop.

**Tests.** `TestAnySignerJudgesATokenByWhenItWasIssued`. From outside: `tokens/token-run-repeated-on-another-signer`.
