# 6.2 `sign` said "Admitted" of a machine that stayed out

**Found by** independent testing of the daily tools and of the authority, by models.

**How it showed.** It exited with 0 for a corrected application whose identity was in under its first name, and for a machine that was cut off. In the first case the agent waited for ever.

**Cause.** The signer answered with any credential that had the identity. The agent looked itself up only by its latest name.

**Fix.** `sign` succeeds only if the credential has the application's name and depot, is honoured and is not denied; otherwise it names the way out. The agent finds its admission by identity. No cost.

**Tests.** `TestSigningSucceedsOnlyIfThatMachineThenPassesUnderThatName`. From outside: `joins/sign-after-a-corrected-application`, `joins/sign-while-cut-off` and `signers/sign-leaves-machine-cut-off`.
