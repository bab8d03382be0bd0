# A node that had heard a release on 0.9.1 panicked at each start

**Found by:** upkeep8-6, in the testing of 0.10.0 on real processes.

**Showed as:** `index out of range` at every start of 0.10.0, on each agent that was on when `signer release` was approved.

**Cause:** 0.9.1 kept the ended release among its denials. It names no machine, and the blocklist's index read the first machine of any denial that named fewer than two.

**Fix:** The index reads that machine only if there is exactly one. The release then ends at the first review, and nothing on the disk has to change.

**Test:** `TestANodeStartsWithAReleaseThatAnOlderReleaseStored`, and `upgrades/upgraded-agent-panics-after-a-release`.
