# `token withdraw` read every token once for each argument

**Found by:** a failed run of CI (X8).

**Showed as:** Withdrawing 10,000 tokens took over 12 s, which failed outside case 4.15.

**Cause:** The command made one call for each name, and each call read all tokens.

**Fix:** One call takes all the names, and reads the tokens once.

**Wrong guesses:** None.

**Cost:** None.

**Test:** `TestAWithdrawalLooksAllItsNamesUpInOneCall`, and case 4.15.
