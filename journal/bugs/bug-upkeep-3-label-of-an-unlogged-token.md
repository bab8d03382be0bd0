# A label that only an unlogged token had was not withdrawn

**Found by:** upkeep-3.

**Showed as:** `token withdraw LABEL` exited with 4, and a token from 0.8.0 with that label then admitted a machine.

**Cause:** The command sent a closure only for a label that it found. An issuer that was off at the switch, or had lost its data, had logged none.

**Fix:** In a network whose genesis has no records, the label is closed whether or not it is found. The exit code stays 4, so a mistyped label never looks like a success. A text that is too long for a name is never logged, since it may be a secret.

**Wrong guesses:** None.

**Cost:** There, a mistyped label leaves a closure in the log. Like any other, that ends the tokens labelled `(lost)`.

**Test:** `TestAnUnlistedLabelIsWithdrawnOnlyWhereTokensMayBeUnlogged`.
