# 6.58 A proposal that is made again misses some signers for 10 s (open)

**Found by** independent testing of discards, by a model.

**Showed as** signers that lacked a proposal which had been discarded and at once made again. 0.7.0 does not have it.

**Cause, by reading.** Mail holds back a body that it has just sent, though the receivers dropped that copy at the discard.

**Not fixed.** Nothing has been tried.

**Test.** `daily/proposal-made-again-goes-missing` is an expected failure.
