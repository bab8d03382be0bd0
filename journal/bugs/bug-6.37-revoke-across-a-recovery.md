# 6.37: a `revoke` that waited across a recovery gave no receipt

**Found by** independent checking of a record of requests, by a model. 0.7.0 has it too.

**Showed as** exit code 0, with the command's own machine listed twice as already gone.

**Cause.** The recovery put a stand-in in the machine's place, and that was revoked. The search for the receipt went by the real identity alone.

**Fix.** It also looks under the stand-in. That has no cost.

**Tests.** `TestARevocationThatWaitsAcrossARecoveryGetsItsReceipt`. Script: `recovery/revoke-across-a-recovery-lists-it-twice`.
