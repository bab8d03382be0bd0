# `sign` said "Admitted" for a suspended machine

**Found by** the report `ballot` (a tester's reading of the core), on real processes.

**How it showed.** It exited with 0, and peers refused the machine.

**Cause.** A repeated admission did not look at the machine's standing.

**Fix.** It is refused, and names `resume`.

**Test.** `TestSigningForASuspendedMachineFails` and `joins/sign-succeeds-for-a-suspended-machine`.
