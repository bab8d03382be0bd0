# `token list` passed for whole in mid-upgrade and after a recovery

**Found by:** reading each command that answers from the ledger, and a lead of tools.

**Showed as:** Before the switch to version 3 it had only its own signer's tokens. After a recovery `--all` gave no uses for a token that was used in lost blocks. `token create --csv` doubted a row whose machine `show` found by its binding.

**Cause:** The list had no way to say that something was missing. Rows were matched with a stand-in's own name.

**Fix:** The list is printed, and the command exits with 5 or 3 and the cause. Rows are matched by the hash of the name. After a forced switch, the list still lacks the tokens of a signer that has not been upgraded, and does not say so.

**Wrong guesses:** None.

**Cost:** `token list --all` reads all machines once after a recovery.

**Test:** `TestAListOfTokensThatMayBeIncompleteSaysSo`, `TestAnUnknownMachineCountsForTheRowThatItsBindingNames`, `TestScripts/tokens_used_in_a_gap`.
