# An unused forward refused its own machine after a reinstatement

**Found by** the report `roam`, on real processes.

**How it showed.** Each connection was reset until `--rebind`.

**Cause.** Until its first connection, a forward to an address took any later admission for another machine.

**Fix.** It keeps the start of the identity from the roster, and goes by that.

**Test.** `TestAReinstatedMachineIsToldFromASuccessorByTheStartOfItsIdentity`, and `connections/forward-refuses-a-reinstated-machine`.
