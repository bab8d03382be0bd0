# 5.9 Withdrawing another network's token succeeded

**Found by** independent testing of the operator's daily tools, by a model.

**How it showed.** `token withdraw --token-file` exited with 0, and the token went on admitting. `list --token-file` found no machine.

**Cause.** Neither looked at the network that the token names.

**Fix.** Both compare it with the node's, and exit with 2. No cost.

**Tests.** `TestScripts/token_runs_lose_nothing`. From outside: `tokens/withdraw-another-networks-token`.
