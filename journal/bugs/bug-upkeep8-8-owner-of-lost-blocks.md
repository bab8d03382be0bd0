# After a recovery, `--owner` denied an owner whose only token was lost

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** `revoke --owner` exited with 4 while that owner's machine was trusted.

**Cause:** The refusal came before anything asked for the machines in doubt.

**Fix:** An owner with no token is unknown only if no machine is in doubt.

**Cost:** None.

**Test:** `recovery/owner-of-lost-blocks-is-called-unknown`.
