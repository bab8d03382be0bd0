# A depot's withdrawal from 0.8.0 ended nothing after the switch

**Found by:** tools-5.

**Showed as:** Another signer's token for the depot still admitted a machine.

**Cause:** The signer logged the owed mark as a key, and a mark ends only tokens that have no record.

**Fix:** Once the log has records, the signer also logs a closure for the depot. That ends only migrated tokens. The depot is found by hashing those of the migrated tokens.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestADepotsWithdrawalThatIsSealedAfterTheSwitchEndsEverySignersTokens`.
