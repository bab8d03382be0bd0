# `meshlock stop` left an ephemeral machine in

**Found by** the report `life`, on real processes.

**How it showed.** The command exited with 0, and the machine stayed trusted.

**Cause.** Only a signal made the agent leave.

**Fix.** The command takes the same step before it stops the agent.

**Test.** `ends/stop-command-leaves-an-ephemeral-machine-in`.
