# A reinstatement disarmed the guard of a name

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** A late `revoke --yes till` revoked a new machine, after the first had been revoked, been reinstated and left.

**Cause.** The search for earlier holders left out admissions that a reinstatement had followed.

**Fix.** It includes them, except those of the present holder.

**Test.** `TestANameStaysGuardedAfterAReinstatement` and `revocations/reinstatement-disarms-the-guard-of-a-name`.
