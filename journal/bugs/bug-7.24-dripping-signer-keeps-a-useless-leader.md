# 7.24: A signer that dripped frames kept a leader that could not seal

**Found by** reading the fix for 7.1, by a model.

**Showed as** no seal and no hand-over, in a simulation where the leader needed one lying signer and another replica did not.

**Cause.** Bytes on any signer's line excused the signers' silence, without limit.

**Fix.** They excuse it for a minute. That doubles each time a replica gives up at one height, so a transfer of any honest length comes to fit.

**Cost.** A block that takes over 70 s to cross a line may cost a hand-over.

**Tests.** `TestASignerThatDripsFramesKeepsNoUselessLeaderInTheLead`.
