# An earlier proposal undid a repeated retag

**Found by** the report `tiller`, on real processes.

**How it showed.** `tag --remove admin` found nothing to do and exited with 0. An earlier proposal to add the tag was then approved.

**Cause.** Barriers ended only one signer's amendments.

**Fix.** A barrier also ends the proposals that would undo a wish: see [the design](../barriers-for-amendments.md).

**Test.** `TestABarrierEndsOnlyTheProposalsThatWouldUndoAWish` and `access/earlier-proposal-undoes-a-repeated-retag`.
