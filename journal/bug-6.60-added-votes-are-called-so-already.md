# 6.60: `signer add --votes 2` said "so already" of a signer with one vote

**Found by** independent testing of the operator's commands, by a model. 0.7.0 has it too.

**Showed as** exit 0 with nothing changed. The repeat of a sealed `replica move` also exited with 4.

**Cause.** An added signer was matched by its signing key alone, and a moved replica by its old address alone.

**Fix.** A current signer's key with another name, weight or sealing key is refused. A move whose old address no replica has is done if one has the new address, as with `replica replace`.

**Tests.** `TestAddingASignerAgainOnOtherTermsIsRefused`, `upkeep.txtar`, `restores/added-votes-are-called-so-already`.
