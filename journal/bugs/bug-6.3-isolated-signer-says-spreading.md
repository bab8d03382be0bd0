# 6.3 A signer with no link said that its denial was spreading

**Found by** independent testing of the commands, by a model.

**How it showed.** With its cable out, `revoke` said that machines enforce the denial. None had it.

**Cause.** The command asked only whether the signer itself blocked the machine.

**Fix.** An open link proves nothing, so a node that takes a denial from a signer says so, in a frame that older programs pass over. A mark with the signer's own digest will do too. Until either comes, `revoke` and `approve` say that nobody has confirmed it. Cost: about 40 bytes for each denial on a signer's links.

**Tests.** `TestASignerKnowsWhetherItsDenialHasReachedAnyone`. From outside: `revocations/isolated-signer`.

**What failed.** The first version went by digests alone. A machine that was a block behind had another, so `revoke_in_gap` was told in 6 runs of 8 that nobody had a denial which had arrived.
