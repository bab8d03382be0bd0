# `audit` said that a member had gone, if lost blocks had reinstated it

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** `audit --machine IDENTITY` exited with 4 for a machine in the roster.

**Cause:** It joined an ending to a later admission by whole identities, and a stand-in has only eight bytes of one.

**Fix:** One comparison serves for both. A gap is followed like a reinstatement.

**Cost:** None.

**Test:** `audit/audit-calls-a-reinstated-machine-gone`.
