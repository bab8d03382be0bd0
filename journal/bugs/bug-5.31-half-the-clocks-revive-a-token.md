# 5.31: half the signers' clocks revived an expired token

**Found by** a reading of the fix for 5.19, by a model, and then shown on real processes.

**Showed as** a join on an expired token, when its issuer and one more of four signers were three days slow.

**Cause.** In an even split the earlier time won. This had been judged to have no fix, as two slow clocks look like two fast ones. That overlooked a fifth clock.

**Fix.** The leading replica's clock chooses within the split, as it did for the report of a signer's skew. Both now go by one function. Blocks' dates stand in for it on a busy log.
Waiting in a split was the first idea. With two signers, one fast clock would then have stopped all joins.

**Cost.** If half the signers' clocks are fast, a hijacked coordinator can have tokens refused as expired, and new ones last longer. It cannot move the time outside the split.

**Left.** If the leader is as slow as half the signers, most clocks are wrong, and that run is the same as one in which the others are fast.

**Tests.** `TestTheLeadersClockSettlesAnEvenSplitOverATokensExpiry`; `tokens/half-the-clocks-revive-a-token`.
