# The reinstatement of a machine with a reserved address timed out for ever

**Found by** the report `core`, on real processes.

**Showed as** an `approve` that exited with 5 each time.

**Cause.** Signers asked only the directory's rules, and not the state's.

**Fix.** They ask both, through the function that the rules themselves call.

**Tests.** `TestAMachineWhoseAddressIsReservedIsRefusedItsReinstatement`; `reinstatement-in-a-reserved-range-hangs`.
