# opening-2: a retired signer read later blocks

**Found by.** The report opening, which traced an earlier sighting.

**Showed as.** A retired signer linked to a replica that was still catching up, and got the whole log up to the present.

**Cause.** A reader is judged by the head before a wave, so that it gets the block that ends it. For a node that catches up, one wave is the whole gap.

**Fix.** That holds only for a wave of one block. Otherwise the reader is judged by the new head, and is told of its end as any outsider is.

**Wrong guesses.** None.

**Cost.** A reader whose end comes in a wave of several blocks learns of it with its next mark. One more look at the head for each frame.

**Tests.** `TestAReaderGetsAWaveThatEndsItOnlyIfThatIsOneBlock` and `opening/retired-signer-reads-on`.
