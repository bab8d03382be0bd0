# Sound tests ran out of trials

**Found by** the report `filter`, on real processes.

**How it showed.** With a rule for each of 300 depots, one harmless retag made tokens and every change of the rules fail.

**Cause.** Each pair of depots was tried against every rule: 28 million trials for a pair of sets of tags, of 50 million.

**Fix.** A caller's depot narrows the rules first, which leaves about 100,000 trials. The cap remains, at about 500 such pairs.

**Test.** `TestARuleForEachOfManyDepotsLeavesRoomForManySetsOfTags`, `TestATestFailsExactlyIfSomePairOfMachinesBreaksIt` and `access/retag-makes-sound-tests-fail`.
