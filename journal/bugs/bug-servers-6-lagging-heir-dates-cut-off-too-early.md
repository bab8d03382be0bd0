# servers-6: a cut-off by time became a lagging signer's head

**Found by.** The report servers-6.

**Showed as.** A signer that was cut off turned the present time into its old height. The proposal pinned that, and a good machine was shut out.

**Cause.** A time after the last stamp gave the signer's own head, though nothing showed that to be the latest.

**Fix.** In that one case the signer asks a quorum to confirm its head, for up to 2 s. Without a quorum, the machines to which it has links must show the same head, in two depots if there are two. Otherwise it refuses, and names its height.

**Wrong guesses.** Asking only a quorum refused a time during an outage of the replicas, which two older cases rely on.

**Cost.** Such a time takes 2 s in an outage, and is refused if too few machines answer. A height waits for nothing.
A signer that is cut off together with machines of two depots, or of the only one that it knows, sees just what it would if the replicas and the other depots were off, and still takes its own head (recheck-6). That height does not stick: a later repeat is refused, and names both heights. `TestACutOffThatOnlyMachinesVouchedForDoesNotStick` shows that.

**Test.** `TestASignerThatIsCutOffTakesNoTimeForItsOldHead`, `TestInAnOutageMachinesOfTwoDepotsVouchForTheHeadOfACutOff`, `servers/lagging-heir-dates-cut-off-too-early`.
