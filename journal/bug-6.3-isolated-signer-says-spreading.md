# 6.3 A signer with no link said that its denial was spreading

**Found by** independent testing of the commands, by a model.

**How it showed.** With its cable out, `revoke` said that machines enforce the denial. None had it.

**Cause.** The command asked only whether the signer itself blocked the machine.

**Fix.** An open link proves nothing, so the signer waits for a mark whose digest it has had since the denial. A node that gets a denial from a signer sends it one within a quarter of a second. Until then `revoke` and `approve` say that nobody has confirmed it. Cost: one mark for each burst of denials on a signer's links.

**Tests.** `TestASignerKnowsWhetherItsDenialHasReachedAnyone`. From outside: `commands/isolated-signer`.
