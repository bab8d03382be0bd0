# 6.23: a machine that mostly slept, or ran only briefly, did not rotate weekly

**Found by** independent testing of disks and clocks, by a model.

**Showed as** no rotation in 21 days with one waking hour a day.

**Cause.** The day's rest after a rotation was measured in uptime, which stops in a suspend. And the first look at the schedule came 5 to 15 minutes after a start.

**Fix.** The rest also ends by the network's clock. The schedule is looked at 15 s after a start, and a key that is due is replaced within 1 s for each 100 machines. So a fleet that starts together makes up to about 100 rotations a second, where it made 67.

The first script moved only the sleeper's wall clock. That is a jumping clock, which may cost only one rotation a day, so it still fails and must. Its replacement lets the days pass on every node, and fails without the fix.

**Tests.** `TestAMachineThatMostlySleepsRotatesWeekly`, `TestAMachineThatRunsForAMinuteADayRotatesWeekly`; `machines/sleeper-misses-weekly-rotation`.
