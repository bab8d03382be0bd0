# 5.5 After a recovery, used-up tokens were issued again

**Found by** earlier independent testing of the commands, by a model.

**How it showed.** A repeated `token create --csv` replaced the rows of machines that had joined, and those rows admitted strangers.

**Cause.** A recovery clears the counts of uses, so every token looked withdrawn and unused.

**Fix.** The signer counts earlier uses from the blocks that it holds, off its event loop; `token list --all` shows them too. A machine that joined in lost blocks counts for the row with its name. If others may have used a token up,
the command names the row and changes nothing. Cost: it reads the log from the oldest token's height to the recovery.

**Tests.** `TestUsesFromBeforeARecoveryStillCount`, `TestScripts/tokens_used_in_a_gap`. From outside: `tokens/used-tokens-issued-again`.

The script's first draft had too short a log: the machines replayed it, kept its blocks, and there was no gap.
