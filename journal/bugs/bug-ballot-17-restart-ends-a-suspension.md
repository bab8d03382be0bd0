# A restart ended an ephemeral pod's suspension

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** The suspended pod left at its stop, and joined under a new identity.

**Cause.** An ephemeral machine left at every stop.

**Fix.** It does not leave while a person has it suspended or revoked. See [the design](../when-a-pod-joins-again.md).

**Test.** `TestOnlyAPersonsSuspensionShutsAMachineOut` and `suspensions/restart-ends-an-ephemeral-machines-suspension`.
