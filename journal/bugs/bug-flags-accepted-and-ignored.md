# Some flags were accepted and then ignored

**Found by:** trying commands as a user (`list --csv --json`), and then reading each command's flags.

**Showed as:** `list --csv --json` printed JSON. These had no effect either: `permit create --token-expires` and `--address` without the scope `tokens`, `backup --passphrase-file` without `--with-keys`,
`signer run --api-certificate` without an API, and `disablement check --local` with `--genesis`. `token create --csv ''` issued one token and printed it.

**Cause:** Each command read the flag only on the path that uses it.

**Fix:** Each exits with 2.

**Wrong guesses:** None.

**Cost:** A script that gives such a flag must drop it. All commands still take `--dir`, `--yes` and `--timeout`, whether or not they need them.

**Tests:** `TestAFlagThatWouldHaveNoEffectIsRefused`, and the end of `TestScripts/replicas_that_do_not_run`.
