# A machine that was revoked while `unknown` could not be reinstated

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** `reinstate --since` exited with 3 for all its machines.

**Cause:** The ledger dropped the machine's earlier credential at the revocation.

**Fix:** It keeps that credential, unless lost blocks renamed or moved the machine.

**Cost:** The proposer and the approvers each need the row, and servers of 0.10.0 did not write it.

**Test:** `recovery/unknown-machine-cannot-be-reinstated`.
