# rewait-1: a machine waited for a block that nobody could seal

**Found by** independent testing of [K7's fix](bug-K7-thief-and-lagging-signer-end-a-wait.md), which caused it.

**How it showed.** In 3 of 24 outages under load, the replicas died between the signers' votes and the seal. A machine that had lost state then waited until they returned.

**Cause.** A locked signer named its locked block in every answer, and the machine could not reach that block.

**Fix.** It tells a machine of the block only if that has a departure, a change, or a revocation that the answer's denials lack. Another signer is still told of every lock, since a cut-off by time must not miss an admission.

**What remains.** The wait still lasts until a replica returns if the block is of that kind. No signer can tell whether its seal exists.
A machine may go on without a last block of admissions or rotations that only it and the dead replicas had.

**Tests.** `TestALockThatShutsNobodyOutEndsAWaitAndConfirmsNoHead` and `machines/replicas-die-in-mid-block-and-a-machine-waits`, which failed before.
