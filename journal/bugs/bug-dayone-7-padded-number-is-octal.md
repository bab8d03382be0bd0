# `--uses 0200` admitted 128 machines

**Found by.** The report dayone.

**Showed as.** Every numeric flag read a leading zero as base 8.

**Cause.** pflag guesses the base.

**Fix.** The walk that guards every command's flags makes whole numbers decimal.

**Wrong guesses.** None.

**Cost.** `0x10` and `1_000` now exit with 2.

**Tests.** `TestNumbersAreDecimal` and `commands/padded-number-is-read-as-octal`.
