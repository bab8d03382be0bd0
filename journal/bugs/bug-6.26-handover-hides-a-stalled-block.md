# 6.26: each change of leader made a stalled block look healthy

**Found by** independent testing of the fixes to monitors, by a model.

**Showed as** 200 from `/readyz` at two looks in three, while two signers of 0.7.0 had hung disks and nothing was sealed.

**Cause.** A block's wait was counted by each leader from 0. It is a fault after 10 s, which is also when that leader hands over.

**Fix.** The wait belongs to the block. The leader tells it to its followers, in seconds, and the next one goes on from there. It ends with a new head, or when a leader has nothing to seal.

**Tests.** `TestABlockStandsStillThroughEachChangeOfLeader`; `daily/handover-hides-a-stalled-block`.
