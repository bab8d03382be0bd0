# 8.40 Split clocks hold up a join for 10 s (open)

**Found by** independent testing of the fix of [5.44](bug-5.44-paused-issuer-admits-an-expired-token.md), which brought it, by a model.

**Showed as** joins that waited 10 s, and `token fetch` exiting with 5, while the signers' clocks were evenly split by a few seconds.

**Cause, by reading.** `concludeClockCall` waits for the leader's clock, even if both sides give the same verdict.

**Not fixed.** Nothing has been tried.

**Test.** `daily/split-clocks-hold-up-a-join` is an expected failure.
