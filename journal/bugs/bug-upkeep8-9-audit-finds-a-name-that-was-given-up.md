# `audit` found a machine by a name that it had given up

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** `audit --machine till` answered for a machine that was reinstated and then renamed.

**Cause:** A rename left the old name in the records of the machine's earlier admissions.

**Fix:** A rename applies to every admission of the identity.

**Cost:** None.

**Test:** `audit/audit-finds-a-name-that-was-given-up`.
