# After a recovery, `revoke IDENTITY` succeeded and left the machine in

**Found by:** the report `upkeep8`, on real processes.

**Showed as:** Lost blocks had reinstated and renamed a machine. `revoke` said that it had already gone, and it talked.

**Cause:** The ledger took a stand-in for a returned machine only if the names agreed, so the former row stayed. `Ledger.Machine` found that row first.

**Fix:** The roster decides, by the identity's first eight bytes. Look-ups and lists ask it before they believe a former row, which also mends stores that are wrong already.

**Cost:** None.

**Test:** `TestAMachineThatReturnedInLostBlocksIsNotCalledRevoked`, and `recovery/revoke-misses-a-reinstated-machine`.
