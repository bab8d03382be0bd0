# A signer that was behind kept itself behind with receipts

**Found by** seeds of `TestLargeBlocksAndFaultsOnThinLinesBetweenServers` (K73).

**How it showed.** A signer on 0.5 Mbit/s was still seven blocks behind a minute after the last fault. In 35 s it had been sent 37 proofs of 35 kB each, and no block that it could use.

**Cause.** A submission ends only when the signer's own head has the update. A receipt for a block beyond a gap could not be applied, so the signer submitted again after 0.25 s. Each answer brought the block again, ahead of the pull that would have closed the gap.

**Fix.** After such a receipt the signer waits 20 s before it submits again. The update is sealed, so that delays nothing.

**Wrong guesses.** That the copies which a signer gets by design were too many, and that the receipts were failing to verify.

**Test.** Seed 1 of that test.
