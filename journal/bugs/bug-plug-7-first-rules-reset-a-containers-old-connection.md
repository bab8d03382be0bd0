# The first rules reset an allowed connection to a container that was opened under 0.9.1

**Found by** a tester of clients and connectors, on real processes.

**How it showed.** A new connection to the same published port passed.

**Cause.** The record of 0.9.1 has no caller, and no listener shows a port that is published by NAT.

**Fix.** For such records the agent asks the kernel's connection tracking who called.

**Test.** `TestARecordWithNoCallerTakesThatFromTheKernel`, and `upgrades/first-rules-reset-a-containers-old-connection`.
