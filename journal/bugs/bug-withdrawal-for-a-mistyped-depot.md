# `token withdraw --depot` succeeded for a depot that never existed

**Found by:** the list of known issues.

**Showed as:** A mistyped name exited with 0, and the tokens that were meant went on working.

**Cause:** The log takes a closure of any name, and the command did not look further.

**Fix:** Once the closure is sealed, the command exits with 4 if the log has no machine or token of that depot. It does not check first, since a withdrawal must start on a signer that is behind too.

**Wrong guesses:** None.

**Cost:** For a depot without machines the command reads the list of tokens. Before the switch to version 3 that list is not whole, and the command exits with 0.
`depot close` still exits with 0 for such a depot, and says that no machine has joined it.
Four scripts in `e2e/outside/record` and a test in `e2e/lies_tokens_test.go` close a depot that is not used yet, and now accept 4.

**Test:** `TestAWithdrawalForADepotThatTheLogLacksDoesNotSucceed`.
