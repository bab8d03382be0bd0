# 8.32: a leader's clock that had been set right still expired tokens

**Found by** a reading of the fix for 5.31, by a model, and then shown on real processes.

**Showed as** a good token that was refused as expired. Half the signers' clocks were fast, the leader's had been for one block, and the log stayed busy.

**Cause.** A block's date only moved the leader's time forward, as an old block says nothing. Only a beacon request set it back, and a busy leader makes none.

**Fix.** A date also counts backwards if the signer votes, and has got the block and its parent one by one, within 10 s. A block that is sealed late from an old lock follows no such parent.

**Cost.** In an even split, a signer that lags takes the leader's time to be earlier by that lag.

**Tests.** `TestALeadersClockThatIsSetRightCountsOnABusyLog`; `tokens/leaders-past-clock-expires-a-token`.
