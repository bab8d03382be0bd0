# `rename` advised revoking a good machine

**Found by** the report `operator`, on real processes.

**How it showed.** A sheet that swapped two names was refused, with advice to revoke one machine or pass a flag that `rename` lacks.

**Cause.** The one hint for a name that is taken was written for joins.

**Fix.** The hint now fits every command, and advises no revocation. A swap still goes through a free name, and only the first such row is named.

**Test.** `access/rename-advises-revoking-a-good-machine`.
