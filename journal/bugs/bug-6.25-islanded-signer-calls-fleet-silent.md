# 6.25: a signer that was cut off with one replica called the fleet silent

**Found by** independent testing of the fixes to monitors, by a model.

**Showed as** `silent` for every running machine in `fleet --local`, where the replica beside it said `unasked`.

**Cause.** Any link to a replica counted as a way to the fleet.

**Fix.** A replica tells its signers whether it has a leader, so both roles go by one rule. A replica of 0.7.0 does not, and counts as before.

**Tests.** `TestASignerKnowsWhenItsReplicasHaveNoLeader`; `monitoring/islanded-signer-calls-fleet-silent`.
