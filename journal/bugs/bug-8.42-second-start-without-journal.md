# 8.42: a machine with a lost journal waits for denials that its shadow has

**Found by** independent testing of restarts on faulty disks, by a model. 0.7.0 fails the script too.

**Showed as** no traffic while the replicas were down, among neighbours with all its denials. It took a read-only spell, a lost `journal`, and either a second start or more denials than the note holds.

**Cause.** The start waited for the digest in the note. The shadow had more denials than that, so only the note's copies could match it, and those were too few, or had been rewritten with the shadow's.

**Fix.** The shadow says whether its run had all its denials. If so, and the note has none that it lacks, nothing is lost and the start waits for no denial.

**Cost.** One more entry in the shadow. A shadow without it is treated as before.

**Tests.** `TestALostJournalCostsAWaitOnlyIfTheShadowMayLackADenial`. Script: `machines/second-start-without-journal-locks-out`, also with `many`.
`denials_file_missing.txtar` demanded the wait of a machine that had its shadow. It now reboots that machine, and demands the same.
