# ledger-8: a fast clock hid other signers' live tokens

**Found by.** The report ledger-8.

**Showed as.** A signer whose clock was two days fast called another signer's live token expired, and `revoke` did not list it.

**Cause.** Every token was judged by the later of this signer's clock and the network's. Only a token's issuer goes by its own clock.

**Fix.** Lists, plans and a repeated `token create --csv` judge other issuers' tokens by the network's time.

**Wrong guesses.** None.

**Cost.** None. A signer that has heard no quorum since it started still has only its own clock.

**Test.** `TestAFastClockHidesNoOtherSignersToken`, `tokens/fast-signer-hides-live-tokens`.
