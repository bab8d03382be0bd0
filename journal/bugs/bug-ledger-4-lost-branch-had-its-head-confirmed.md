# ledger-4 and firstday-4: a server on a lost branch had its head confirmed

**Found by.** The reports ledger-4 and firstday-4.

**Showed as.** On a signer or replica that returned with a longer, lost branch, `show`, `why` and `export` exited with 0 and called a revoked machine trusted.

**Cause.** A signer's report signed a height and no head, and the roll call took every lower height for an ancestor.

**Fix.** A mark in the nonce asks for a report that also signs the signer's head, under a new purpose. It counts only if the caller's head includes that head.
This holds for queries, for a new leader and for a signer that starts. The status of the last two says that they are on another branch.

**Wrong guesses.** Refusing to confirm while a rival head is held would stop queries on the live servers too, since each side holds the other's head.

**Cost.** About 26 bytes in a report. A brief roll call's nonce has 128 random bits, down from 192. Reports of signers up to 0.9.0 still count by height.

**Test.** `TestReportsCountOnlyFromTheCallersBranch`, `TestRelayCannotHideAReportsBranch`, `TestRollCallsWorkWithServersThatNameNoHead`, `TestAReplicaOnALostBranchHasNoHeadConfirmed`, and the finds' scripts.
