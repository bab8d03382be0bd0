# opening-2: a retired signer read later blocks

**Found by.** The report opening, which traced an earlier sighting.

**Showed as.** A retired signer linked to a replica that was still catching up, and got the whole log up to the present.

**Cause.** A reader is judged by the head before a wave, so that it gets the block that ends it. For a node that catches up, one wave is the whole gap.

**Fix.** For a signer or a replica, that holds only for a wave of one block. Otherwise it is judged by the new head, and is told of its end as any outsider is.

**Wrong guesses.** Doing the same for machines. A root often passes on several blocks as one wave, and a revoked leaf then learned of its sealed end 14 to 21 s late (paused-5).

**What remains.** A revoked machine gets the rest of the wave that ends it.

**Cost.** A server whose end comes in a wave of several blocks learns of it with its next mark.

**Tests.** `TestARetiredSignerGetsNoBlockAfterTheOneThatEndsIt`, `signers/retired-signer-reads-on` and `depots/revoked-leaf-hears-late`. `TestARevokedMachineGetsNoBlockAfterTheOneThatEndsIt` is an expected failure.
