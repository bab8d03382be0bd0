# Answers left out the tokens of old signers, and did not say so

**Found by:** the list of known issues.

**Showed as:** Before the switch to version 3, `revoke` and a removal's plan named only their own signer's live tokens. After a forced switch, `token list` lacks those of a signer that is still old, and exits with 0.

**Cause:** A token from 0.8.0 is in the log only once its issuer has been upgraded and has seen the switch.

**Fix:** Before the switch, `revoke` and the plan say that they know only their own signer's tokens. `token list` after a forced switch stays open.

**Wrong guesses:** Failing `token list` while a signer reports an old release passed its test and was undone, since a signer of 0.8.0 reports no release at all.
Doubting each signer that has not been heard was not tried. It would fail the list whenever a signer is off, in every network that began on 0.8.0.

**Cost:** None.

**Test:** `upgrades/answers-leave-out-old-tokens`, with `plan` and with `revoke`. Without an argument it shows the open case.
