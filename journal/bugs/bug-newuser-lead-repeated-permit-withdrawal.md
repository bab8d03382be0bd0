# A late repeat of `permit withdraw LABEL` ended the replacement

**Found by.** A lead of the report newuser, from reading.

**Showed as.** With `--yes`, the repeat ended a new permit with the same label. Another signer's permit with that label stayed, and was not named.

**Cause.** A label was resolved among the live permits alone. Namesakes were named only if the signer's own was withdrawn already.

**Fix.** `--yes` refuses a label whose earlier permit this signer has had withdrawn, and the hint gives the command with the key. Other signers' namesakes are always named.

**Wrong guesses.** None.

**Cost.** A script that reuses a label must withdraw by key.

**Test.** `TestAPermitsLabelEndsOnlyWhatWasMeantAndNamesTheRest`.
