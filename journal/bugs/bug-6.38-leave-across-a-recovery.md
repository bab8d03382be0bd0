# 6.38: a `leave` that waited across a recovery was told that the machine had gone

**Found by** independent checking of a record of requests, by a model. 0.7.0 has it too.

**Showed as** exit code 3 and "it was revoked, left or was never admitted", on a machine that stayed in. One with a rotation waiting had `member: false` for 3 s.

**Cause.** The door tells a machine that has gone from one whose credential a recovery lost. An update that was already in the pool was refused by the block's builder, which does not.
And `status` took any refusal for the gate's, though this one was a replica's word. So a lying replica could make any machine that was rotating look unready.

**Fix.** Only the door's test calls a machine gone, at the head of the moment. `member` and `ready` go by the machine's own head. Neither has a cost.

**Tests.** `TestAnUpdateThatWaitsAcrossARecoveryIsNotToldThatItsMachineHasGone`; `recovery/leave-across-a-recovery-is-told-it-is-gone`, which alone covers `status`.
