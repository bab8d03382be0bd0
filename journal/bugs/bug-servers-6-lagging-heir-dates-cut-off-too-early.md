# servers-6: a cut-off by time became a lagging signer's head

**Found by.** The report servers-6.

**Showed as.** A signer that was cut off turned the present time into its old height. The proposal pinned that, and a good machine was shut out.

**Cause.** A time after the last stamp gave the signer's own head, though nothing showed that to be the latest.

**Fix.** In that one case the signer asks a quorum to confirm its head, for up to 2 s. Otherwise it refuses, and names its height.

**Wrong guesses.** Asking only a quorum refused a time during an outage of the replicas, which two older cases rely on.

**Cost.** Such a time takes 2 s in an outage, and is refused if too few signers answer. A height waits for nothing.
The first fix took the machines' word in an outage, which left [recheck-6](bug-recheck-6-machines-vouch-for-an-old-head.md).

**Test.** `TestASignerThatIsCutOffTakesNoTimeForItsOldHead`, `signers/lagging-heir-dates-cut-off-too-early`.
