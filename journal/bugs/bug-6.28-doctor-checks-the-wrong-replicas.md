# 6.28: `doctor` checked replicas that the node did not use

**Found by** independent testing of the operator's tools, by a model.

**Showed as** "bring back a majority" in the hijack runbook, on a signer that was sealing through the replicas of `--coordinator`.

**Cause.** `doctor` read `config.json`, and a flag exists only in the process.

**Fix.** Each role's status has `coordinators`, the replicas that it uses in place of the log's. `doctor` goes by the settings only if the process does not say.

**Tests.** `TestTheReplicasCheckedAreThoseThatTheProcessUses`; `monitoring/doctor-ignores-coordinator-flag`.
