# 6.19 A change that was sealed in lost blocks was called void

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After a recovery, `proposal show` said that another change had come first. The manual then says to destroy its secrets, which were the only ones that worked.

**Cause.** A lost block was taken for one that does not hold the change.

**Fix.** If the block is lost, the change is compared with the checkpoint that opens its epoch. It has no receipt then.

**Tests.** `TestAChangeThatWasSealedInLostBlocksIsDoneAndItsRivalIsNot`. From outside: `sealed-change-called-void-after-recovery`.
