# A peer that could not be reached kept every newcomer out

**Found by** running the simulation of machines that fall far behind on more seeds. One of 700 failed. It has not been shown on real processes.

**How it showed.** Two machines were cut off together, and one had just rotated. They could not talk for 60 s.

**Cause.** A machine moves [its head](../one-head-for-every-pair.md) only with the pages of all its live peers. One had a third machine as a peer, which was beyond the cut, and neither had its page. The real tunnel drops such a peer only after two minutes without use.

**Fix.** After about 10 s, the machine calls the silent peers whose pages it lacks, and drops those that it cannot reach. A peer that answers stays, and the newcomer still waits. So it does if more than 16 lack pages.

**Test.** `TestP6OnlyAPeerThatCanBeReachedKeepsANewcomerWaitingForItsPage`.
