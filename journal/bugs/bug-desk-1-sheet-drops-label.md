# `token create --csv` ignored `--label`

**Found by:** desk-1.

**Showed as:** The sheet's tokens outlived `token withdraw LABEL`.

**Cause:** Each row's name replaced the flag. A token has one label, and a repeated run finds its rows by that.

**Fix:** The two flags are refused together, with exit code 2.

**Wrong guesses:** None.

**Cost:** A script that passed both must drop `--label`.

**Test:** `TestASheetOfTokensTakesNoLabel`.
