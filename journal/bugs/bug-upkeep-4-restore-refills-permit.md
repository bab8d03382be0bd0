# A restore on the day of the upgrade refilled a permit

**Found by:** upkeep-4.

**Showed as:** A permit for 5 machines a day got tokens for 10.

**Cause:** The permit was logged without that day's spending, which stayed in a file that `restore` leaves out.

**Fix:** The migration logs the spending too. The log's format cannot change, so the sum is a token of the permit that expired in 1970 and has no secret.

**Wrong guesses:** None.

**Cost:** `log` shows that token. `token list` does not.

**Test:** `TestARestoreAfterTheSwitchKeepsWhatAPermitHasSpent`.
