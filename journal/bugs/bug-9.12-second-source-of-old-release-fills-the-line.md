# 9.12 Beside replicas of 0.7.0, second sources filled a thin line

**Found by** independent testing of the fix for [9.8](bug-9.8-slow-replica-holds-a-depot.md), by a model. It was never released.

**How it showed.** Behind 96 kbit/s, an upgraded depot lacked the head after 60 s in 8 runs of 8.

**Cause.** Such a replica sends its answer whole, so a second copy could be neither measured nor stopped.

**Fix.** If the head has stood for 10 s, or blocks are coming whole, a second source is asked for a jump and not for the blocks. Beside a jump that comes whole, it is asked only after a quick handshake.
Cost: the depot does not replay those blocks. On a line that really is slow the jump often ends first: 1,000 revocations on 0.1 Mbit/s take 27 to 32 s in the simulation, against 33 to 37 before 9.8's fix.

**Tests.** `second-source-of-old-release-fills-the-line`, which now takes 29 to 36 s in six runs. `TestSecondSourcesThatSendWholeDoNotFillAThinLine` simulates it: 49 to 56 s on six seeds, and 86 to 103 s without the fix.

**What failed.** Asking only after a quick handshake, and still for the blocks: three runs of four were late, and the other took 60 s.
