# 8.40: split clocks held up a join for 10 s

**Found by** independent testing of the fix of [5.44](bug-5.44-paused-issuer-admits-an-expired-token.md), which brought it, by a model.

**Showed as** joins that waited 10 s, and `token fetch` exiting with 5, while the signers' clocks were evenly split by a few seconds.

**Cause.** Only the leader's clock settles an even split, and the signer learnt it only from the next block or beacon.

**Fix.** The call for the time goes to the replicas too, and the leader answers it. No rule of judging has changed. After a leap of a clock the wait is for the call's next repeat, a second later.

**Cost.** A small message to each replica and one answer, for each call. 0.7.0 ignores both, so the wait stays under a leader of 0.7.0.

**Not taken.** Going on when both sides of the split give the same verdict: `token fetch` also dates a token, which needs one time.
The leader's clock in its reports of health: those queue up during a pause, and would then pass for fresh.

**Tests.** `TestAnEvenSplitOfTheClocksWaitsForNoBeacon`; `tokens/split-clocks-hold-up-a-join`.
