# One needed signer that refused a change stopped all sealing

**Found by** the report `doubts`, on real processes.

**Showed as** a revocation that waited 60 s, while a signer of 0.9.1 refused one of two removals again and again.

**Cause.** The leader gave a block up only if more signers refused it than may lie.

**Fix.** It also gives a block up once a quorum has answered, some have refused, and other updates wait. The wait doubles from 1 s to 16 s, so that a liar only delays a change. The next block has no change, and disputed changes take turns. A first version rebuilt any disputed block. That reset the count by which a leader hands over, and `TestALeaderHandsOverIfItsQuorumHoldsASignerThatDoesNotVote` failed. So a block is rebuilt only if the next could differ.

**Tests.** `TestAChangeThatOneNeededSignerRefusesHoldsUpNothingElse`, which is back with its old limits, and `TestOfTwoChangesTheOneThatANeededSignerTakesIsSealed`; `old-signers-refusal-stops-all-sealing`.
