# 6.49 `token withdraw --depot --json` lost `depots`

**Found by** independent testing of upgrades, by a model, which compared about 95 `--json` calls with 0.7.0's. No other field was lost.

**Cause.** The rework of depot closures had the signer answer with a bare receipt, and the command printed that.

**Fix.** The command prints the depots beside the receipt again.

**Tests.** `TestAWithdrawalsResultNamesItsDepots`, and from outside `tokens/depot-withdrawal-loses-a-json-field`. Both failed before.
