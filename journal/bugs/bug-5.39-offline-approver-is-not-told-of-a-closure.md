# 5.39: `approve --offline` said nothing of a closure

**Found by** independent testing of depot closures, by a model.

**Cause.** The depots that a proposal empties come from the log, which a cold signer lacks. The manual said that every approver sees them.

**Fix.** It says that the file asks for a closure, and which command names the depots. The manual says so too.

**Test.** `e2e/testdata/offline_closure.txtar`.
