# 5.53: the identity that `list` gave for an unknown machine meant nothing once it had returned

**Found by** independent testing of recoveries, by a model. 0.7.0 has it too.

**Showed as** `revoke --csv` refusing a file that `list` had just written, and `revoke IDENTITY` exiting with 4 for a machine that talked.

**Cause.** That identity is the stand-in's, and no row led from it to the credential that replaced it.

**Fix.** The ledger keeps such a row, in the table that already led the other way. Machines that returned before the upgrade have none, nor has a stand-in that a second recovery replaced.
Matching by the roster entry's occupant was rejected: without the slot, its 16 bits fit several machines of a large fleet.

**Tests.** `TestTheIdentityThatAnUnknownMachineWasListedByStaysItsOwn`, `restores/listed-unknown-machine-cannot-be-revoked`.
