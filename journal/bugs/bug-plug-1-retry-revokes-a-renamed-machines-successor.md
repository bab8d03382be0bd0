# A retried revocation revoked the successor of a renamed machine

**Found by** the report `plug`, on real processes.

**How it showed.** A lost till was renamed to free its name, and then revoked. A retry by name revoked its replacement.

**Cause.** The guard of a name went by the name that a revoked machine had last.

**Fix.** It also counts every revoked machine that gave the name up by a rename.

**Test.** `TestANameIsGuardedAfterItsHolderWasRenamedAndRevoked` and `api/retry-revokes-the-successor-of-a-renamed-machine`.
