# 8.6: a machine had no keepers outside its depot

**Found by** independent testing of machines, by a model.

**Showed as** a moved machine that was not found with the replicas down and the rest of its depot off, where depots had joined one after another.

**Cause.** `keepers` stopped as soon as it had three in the depot, however few it had outside.

**Fix.** It fills both sets. The list of 0.7.0 is a part of the new one, so the two releases still find each other's hints.

**Cost.** In a fleet of one depot each search walks the roster, as it already did for a depot of under four.

**Tests.** `TestAMovedMachineIsFoundWhileAnyOneOfItsSixKeepersRuns`; `e2e/outside/calls/moved-without-outside-keepers`.
The other half of 8.6, a caller whose dials are spent on dead peers, has another cause.
