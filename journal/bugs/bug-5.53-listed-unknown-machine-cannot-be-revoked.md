# 5.53: the identity that `list` gave for an unknown machine meant nothing once it had returned

**Found by** independent testing of recoveries, by a model. 0.7.0 has it too.

**Showed as** `revoke --csv` refusing a file that `list` had just written, and `revoke IDENTITY` exiting with 4 for a machine that talked.

**Cause.** That identity is the stand-in's, and no row led from it to the credential that replaced it.

**Fix.** The ledger keeps such a row, in the table that already led the other way. Machines that returned before the upgrade have none. Independent testing of this fix, by a model, found that a second recovery voided the identity again, and that `audit` did not know it. A later stand-in for the same entry now gets a row too, and `audit` follows a restored credential, but not a second recovery.
Matching by the roster entry's occupant was rejected: without the slot, its 16 bits fit several machines of a large fleet.

**Tests.** `TestTheIdentityThatAnUnknownMachineWasListedByStaysItsOwn`, `recovery/listed-unknown-machine-cannot-be-revoked`.
