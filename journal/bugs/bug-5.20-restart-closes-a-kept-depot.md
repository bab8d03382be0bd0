# 5.20: a signer's restart withdrew tokens that no command was to withdraw

**Found by** independent testing of the fix for 5.17, by a model. That fix made it.

**Showed as** a refused join. Part of a depot had been revoked, the rest was in an unapproved proposal with `--keep-tokens`, and a third signer restarted.

**Cause.** A starting signer takes on the sealed revocations of its last blocks again. It judged them by today's open proposals, so the depot seemed empty.

**Fix.** For such a revocation, a machine that is only about to go counts as staying. The command that revokes it closes the depot, if it is to.

**Test.** `e2e/outside/restores/restart-closes-a-kept-depot`. It has no Go test yet.
