# A repeated sheet replaced the used token of a moved machine

**Found by** the report `chores`, on real processes.

**How it showed.** After a recovery, the row of a machine that had joined and been moved got a new token.

**Cause.** Lost admissions were matched to rows by the machine's present name and depot.

**Fix.** They are matched by the name and depot with which the machine joined. An unknown machine that has been amended may have joined in any depot.

**Test.** `TestALostAdmissionHasItsFirstDepotOrNone` and `recovery/sheet-replaces-the-used-token-of-a-moved-machine`.
