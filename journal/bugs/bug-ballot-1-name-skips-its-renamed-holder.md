# A name skipped its renamed last holder

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** `reinstate till` let in a stolen machine, because the later `till` had been renamed.

**Cause.** The ledger knew a machine only by its present or last name.

**Fix.** The ledger keeps a row for each name that a machine gives up. A name whose last holder was renamed means no machine. For renames that 0.10.0 stored, the first block after the upgrade adds each machine's first name; names in between are not recovered. The first version read those names from the directory, and an upgraded replica panicked if a block came while that still loaded. The tests of upgrades found it, and the names now come from the store.

**Test.** `TestANameWhoseLastHolderWasRenamedMeansNoEarlierHolder`, `TestAFirstNameIsFoundInAStoreThatAnEarlierReleaseWrote` and `suspensions/name-skips-its-renamed-last-holder`.
