# newuser-10: a flag's second value dropped the first

**Found by.** The report newuser-10.

**Showed as.** `token withdraw --token-file a --token-file b` exited with 0, and the first token still admitted. `revoke --csv` did the same.

**Cause.** The flag library lets the last value win.

**Fix.** Every command's flag that does not take a list refuses a second, different value. Flags that were ignored in other ways are refused too: an empty `--keep-csv`, an empty `--token-file` of `token withdraw`, and `approve`'s files without `--offline`.

**Wrong guesses.** The rule cannot cover `--dir` and `--timeout`, since wrappers give those as defaults.

**Cost.** A script that overrides a command's own flag by repeating it now exits with 2.

**Test.** `TestNoCommandsFlagDropsAnEarlierValue`, which visits every flag, `TestAFlagThatWouldBeIgnoredIsRefused`, `commands/second-file-hides-the-first`.
