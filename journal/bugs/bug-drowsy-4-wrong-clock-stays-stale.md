# A machine with a wrong clock stayed stale after the servers' clocks went back

**Found by** a tester of the first fixes, on real processes.

**How it showed.** It was still stale after 330 s, with the newest block, and would have been for hours.

**Cause.** A lag was forgiven only if the wall clock denied it.

**Fix.** A lag that has not grown for five minutes is forgiven unless the wall clock confirms it. A clock that was wrong before the lag confirms nothing. Every node is still stale for those five minutes. See [lag](../staleness-by-lag.md).

**Test.** `TestAStepOfTheServersClocksLeavesNoMachineStale`, and `machines/stale-for-hours-after-the-servers-clocks-are-corrected`.
