# A machine without parents missed some of a run of denials

**Found by:** the lab's `large-depots` (Q93), and then a simulation.

**Showed as:** A machine whose parents were frozen got two revocations only with their blocks, after 11 s.

**Cause:** A root shouted at most four denials a second after a burst of 16, and left out the rest. The doors then stood down too.
The simulation shows this cause. The lab's run was not repeated, so it is not proved to be that run's.

**Fix:** The budget counts shouts, and each takes along all the denials that wait.

**Test:** `TestAnOrphanMissesNoneOfARunOfDenialsAndShoutsStayFew`.
