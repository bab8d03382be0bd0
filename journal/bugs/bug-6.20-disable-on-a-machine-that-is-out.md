# 6.20: `disable` on a revoked machine exited with 0, and the lock stayed on

**Found by** independent testing of the operator's tools, by a model.

**Showed as** "the secret is spreading" on a machine that had restarted since its revocation. Nobody else ever got it.

**Cause.** A machine that is out keeps no links, and the command did not look.

**Fix.** It refuses, and leaves the secret unspent. Such a machine is no node of the network, and nobody serves it.

**Tests.** `e2e/testdata/machines_that_are_out.txtar`; `e2e/outside/machines/disable-on-a-node-that-is-out`.
