# KL11 A void denial could part two machines for 20 minutes after its cure was in reach

**Found by** the simulation, and recorded in `independent-check.md`.

**Cause.** While traffic waited, the search for the removal thinned out to once in 10 to 20 minutes.

**Fix.** It stops thinning at 15 to 30 s. Cost: two dials in that time for each denied peer that traffic waits for, within the budget, until the denial is sealed. A quiet pair does not look, and loses no traffic by that.

**Test.** `TestAMachineWhoseTrafficADenialStopsKeepsLookingForWhatVoidsIt`.

**Wrong guess.** A first test healed the network and waited for the pair to talk. It passed without the fix, and how they found each other was not traced. The test now looks at the search itself.

While every node that the two can reach withholds the removal, they see what they would see of a real denial, and must obey it.
