# 3.3 and KS20: a forward could follow a reused name or address

**Found by** independent testing of the connectors, by a model. KS20 was in the project's own records.

**How it showed.** A forward to a name that the machine had once pinged was never bound while that machine was off. A new machine of that name then got its bytes, with no alarm.

**Cause.** Binding asked `Find`, which demands a contact for a remembered name. A forward that was given by address kept only the roster's two-byte mark
of the machine until its first connection, so one successor in 65,536 passed for it (KS20).

**Fix.** A remembered name binds without a contact. The binding waits for [a sign that the head is the newest](bug-3.6-forward-binds-at-an-old-head.md), and failing that goes by the head that it has:
if that is old, the forward refuses the new machine and raises its alarm, which is the safe mistake. A binding by address also notes the height at which the
machine held its slot. Every successor is admitted above that, so the test is exact. A binding that cannot be stored raises an alarm.

**Cost.** `forward-*.json` has a new field, `height`, which 0.7.0 ignores. A note that 0.7.0 left for a machine which has never answered still rests on the mark.

**Tests.** `TestAForwardBindsToARememberedNameWhileItsMachineIsOff` and `TestASuccessorWithTheSameMarkIsNotTakenForTheMachine`. From outside: `connections/forward-follows-reused-name`.
