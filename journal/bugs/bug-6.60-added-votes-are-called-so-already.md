# 6.60: `signer add --votes 2` said "so already" of a signer with one vote

**Found by** independent testing of the operator's commands, by a model. 0.7.0 has it too.

**Showed as** exit 0 with nothing changed. The repeat of a sealed `replica move` also exited with 4.

**Cause.** An added signer was matched by its signing key alone, and a moved replica by its old address alone.

**Fix.** A current signer's key with another name, weight or sealing key is refused. A move is done if the replica at the new address had the old one in an earlier epoch.

**The first fix** asked only whether some replica had the new address, so a move with its addresses swapped exited with 0. Independent testing of that fix, by a model, found it.

**Tests.** `TestAddingASignerAgainOnOtherTermsIsRefused`, `upkeep.txtar`, `approvals/added-votes-are-called-so-already`.
