# firstday-9: `disable` took a replaced secret

**Found by.** The report firstday-9.

**Showed as.** A retired signer, or a restored one that knew of lost blocks, said that a replaced secret was spreading. The retired one also called the current secret wrong.

**Cause.** Both judged the secret at the stored head. The command took a removed signer's refusal to ask a quorum for a machine's.

**Fix.** Signers and replicas judge a secret at the furthest head that they have been shown. A removed signer takes none, since no node would take it from there. Only a machine calls a secret wrong without a quorum.

**Wrong guesses.** None.

**Cost.** None. A node that is cut off and knows of no later head still takes a secret that its own head lists, since `disable` must work without a quorum.

**Test.** `TestARetiredSignerSpendsNoSecret`, `TestARestoredSignerRefusesASecretThatLostBlocksHaveReplaced`, `TestARetiredSignerCallsNoSecretWrong`, `machines/disable-accepts-a-replaced-secret`, also with `gap`.
