# 6.48 A machine behind NAT said that it was reachable

**Found by** a model. The record of a network under faults, in `e2e/outside/record`, had left such machines unjudged.

**How it showed.** Two depots behind one NAT could dial each other, and nothing outside could dial them. `status --json` said `reachable` until a replica next tried.

**Cause.** Any spare's word that it had dialled back was reported as a replica's would be.

**Fix.** Only a replica's word is reported as `reachable`. A spare's still places the machine: one that another depot can follow must itself follow a replica.

**Cost.** A root that can be dialled reports no reach until it first asks a replica, as other machines do: 20 s after its start, and up to 0.1 s later for each machine of the fleet.
A root behind a shared NAT reports none from a spare's success until a replica next tries.

**Tests.** `TestAMachineThatOnlyAnotherDepotCanDialNeverSaysThatItIsReachable`. From outside, `field/shared-nat-looks-reachable`. Both failed before.
