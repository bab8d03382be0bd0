# 7.23: a leader kept the lead on the strength of a replica whose disk hung

**Found by** independent checking of a record of requests, by a model. 0.7.0 has it too.

**Showed as** blocks that were sealed and never acknowledged. Of five replicas the leader reached two, one of which hung, while another reached all.

**Cause.** A replica said that it could seal by its signers and its own disk alone, and the hung one still answered heartbeats.

**Fix.** One whose majority needs a replica that cannot store says that it cannot seal, and so hands over.

**Tests.** `TestALeaderHandsOverIfItsMajorityHoldsAReplicaThatCannotStore`. Script: `servers/leader-counts-a-replica-that-cannot-store`.
