# desk-7: a reason puts formulas and control characters into `list --csv`

**Found by** the report desk-7.

**Showed as** cells that begin with `=` where the separator is a semicolon, a raw ESC on the terminal, and a file that `revoke --csv` refused.

**Cause.** `sheet.Protect` was written for names, which have no control characters.

**Fix.** A reason, an actor and a permit's label are spelt out as on the terminal. Refusing such reasons was rejected: sealed notes have them already, and a revocation must not fail for its reason. `--json` has the exact text.

**Test.** `TestACallersWordsReachACellWithNoControlCharacter`, and `commands/reason-puts-a-formula-in-the-csv`.
