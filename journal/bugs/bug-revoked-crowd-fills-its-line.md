# Three hundred revoked machines took most of their depot's thin line

**Found by:** `TestADepotThatLosesHalfOfItsMachinesGetsTheBlocksAndKeepsItsLine`, which failed after changes that only moved its random draws.

**Showed as:** The line was over three quarters full in 8 of 16 runs on other seeds.

**Cause:** A revoked crowd is to dial once in 250 ms, but each of its machines had to begin within 45 s. So 300 dialled once in 150 ms, which took two thirds of the line.

**Fix:** They begin within 75 s. A machine of a crowd of over 180 that is reinstated at once may so return up to 30 s later. One of eight seeds still misses the limit, which is not traced.

**Test:** That test, unchanged.
