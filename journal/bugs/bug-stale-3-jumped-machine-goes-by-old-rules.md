# stale-3 A machine that had jumped went by old rules, and reported the new ones

**Found by** the report `stale`, on real processes.

**How it showed.** `db` had a checkpoint and its own page, and said that no rule selected it. A kiosk whose page was withheld still reached it.

**Cause.** `Sight.PairAt` chose the rules for each pair by the older of its two pages. `status` asked about the pair of the machine with itself.

**Fix.** `PairAt` is deleted. Rules and tags come from the gate's [one head](../one-head-for-every-pair.md), for every pair and for `status`.

**Tests.** `TestP7TheRulesThatAMachineReportsDecideForEveryPair` and `TestP7EveryPairHasTheAccessOfTheGatesHeadWhichNeverGoesBack`. From outside: `jumped-machine-goes-by-old-rules`.
