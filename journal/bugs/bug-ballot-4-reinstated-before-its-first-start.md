# A machine that was reinstated before its join had finished never joined

**Found by** the report `ballot` (a tester's reading of the core), on real processes, and again as chores-6.

**How it showed.** The till waited for a signer for good.

**Cause.** A join took no credential that awaits a node key.

**Fix.** It takes one that the head shows, and then makes the key as any reinstated machine does.

**Test.** `TestAMachineThatWasReinstatedBeforeItsFirstStartJoins` and `joins/signed-machine-reinstated-before-its-start-never-joins`.
