# stale-1 Slow relays kept a handheld behind for minutes, and it never called itself stale

**Found by** the report `stale`, on real processes.

**How it showed.** Both relays passed the true log on at a quarter of its speed. The handheld talked to a revoked server for 180 s, with `stale: false`.

**Cause.** `Freshness` counted each new head from its arrival, however old it was.

**Fix.** A head or beacon counts [from when it was made](../staleness-by-lag.md), measured against the uptime. Every user of `Age`, `Stale` and `Overdue` gets that without a change: pings, a handheld's search, hails, comparisons, polls, `status` and the alerts. A handheld whose wall clock alone says that its news is old tries a replica once in ten minutes.

**Tests.** `TestP2AMachineIsStaleByHowFarItsHeadLagsWhateverItsClockSays`, `TestP2AHandheldGetsPastRelaysThatDripTheLog` and `TestAStepOfTheServersClocksLeavesNoMachineStale`. From outside: `slow-relays-keep-a-handheld-behind`.
