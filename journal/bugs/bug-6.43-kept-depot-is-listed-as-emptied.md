# 6.43: `revoke --keep-tokens` listed the depot that it keeps as emptied

**Found by** a reading of depot closures, by a model, and then shown on real processes.

**Showed as** `depots_emptied` in the proposal of `revoke --keep-tokens b`, after an earlier `revoke b`. With the replicas down that was true, and the command did not say so.

**Cause.** A review goes by the log's marks, and the command's own mark is a block later than its proposal.

**Fix.** The command reviews such a proposal again for up to 2 s. If its mark is still not sealed, it says that an approval can withdraw the tokens.

**Test.** `TestScripts/unsealed_wish`.
