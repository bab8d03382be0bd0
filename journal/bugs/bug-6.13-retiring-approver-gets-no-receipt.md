# 6.13 A retiring signer blamed the replicas for its missing receipt

**Found by** independent testing of the trust decisions, by a model.

**How it showed.** In about one retirement of three, its last approval exited with 5 although all three replicas had the change.

**Cause.** Once its block had come, the signer was no reader, and the proof of a receipt went only to those who had submitted their own update.

**Fix.** The change that removes a signer counts as its own, and it asks for the receipt of that. It learns nothing by it but the block that ends it.

**Tests.** `TestARetiredSignerGetsTheReceiptOfItsRetirement`. From outside: `signers/retiring-approver-is-told-of-no-majority`.
