# KS14 A cut-off time could rest on the thief's clock, or the coordinator's

**Found by** a reading of the project's own records, by a model, and a lead from independent testing of restores.

**How it showed.** With three signers, the heir and the stolen key were a quorum that agreed on the time. After a recovery, lost blocks counted as held from the date that the coordinator gave the last of them. Both were shown in the simulation only.

**Cause.** No liar is tolerated among three, so one other answer was enough. Crossing a gap recorded no arrival.

**Fix.** A vouch is timed only by two other signers, if there are two. Lost blocks arrive when the signer crosses them. Cost: with three signers, a time is refused if one was down or cold when a vouch came, and
a time between a gap's date and its crossing is refused too. A height always works.

**Tests.** `TestOneOtherClockOfThreeDoesNotTimeAVouch`, `TestACutOffTimeDoesNotRestOnTheDateOfLostBlocks`.

**What is left.** With two signers the only other clock is the thief's. Vouches that an older program stored have no better record to consult.
