# servers-6: a cut-off by time became a lagging signer's head

**Found by.** The report servers-6.

**Showed as.** A signer that was cut off turned the present time into its old height. The proposal pinned that, and a good machine was shut out.

**Cause.** A time after the last stamp gave the signer's own head, though nothing showed that to be the latest.

**Fix.** In that one case the signer asks a quorum to confirm its head, for up to 2 s. Otherwise it refuses, and names its height.

**Wrong guesses.** None.

**Cost.** While no quorum can be reached, a time after the last stamps is refused. A height, or an earlier time, waits for nothing.

**Test.** `TestASignerThatIsCutOffTakesNoTimeForItsOldHead`, `servers/lagging-heir-dates-cut-off-too-early`.
