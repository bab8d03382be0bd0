# `recover` was impossible once the first signers had all been replaced

**Found by** independent testing of restores, by a model.

**Showed as** a gap alarm on the replicas, and "the key is not a current signer" from `recover` on every signer, after all stores were lost.

**Cause.** A replica let in, and carried mail for, only the signers of its own head, the genesis. So today's signers never heard of the head that made them signers.

**Fix.** Once a server has the roster of a higher head, that head's signers may read from it too, a replica carries their mail, and a signer takes their proposals. They learn the head as any server does, and approve by ID.

**Tests.** `TestSignersThatLostBlocksAddedCanRecoverThem`. Script: `recovery/no-recovery-after-signers-replaced`.
