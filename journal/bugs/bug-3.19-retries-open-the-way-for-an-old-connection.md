# 3.19 Failed attempts to connect let an old connection through to the next holder

**Found by** independent testing of hosts, by a model, as a hole in the fix of 3.11.

**How it showed.** A client's retries used nearly every port. A container's old connection with one of those ports then passed as a new one.

**Cause.** A connection was known by its ports alone, even if it was never answered or was over.

**Fix.** Such a record takes only a segment whose numbers follow on from its own, from either end, and a reset opens none (`flowTable.find`). The numbers are stored with the record.

**Cost.** An old connection with the same ports still fits by chance: one in 65,536 for a record that was never answered, and one in 4,096 for one that is over.

**Not chosen.** We looked for a rule that needs no record of flows. The kernel's tracker forgets at each restart and takes connections up in the middle, and the new holder's word cannot be taken.

**Tests.** `TestAnOlderConnectionDoesNotPassUnderTheRecordOfOneThatHadItsPorts`. From outside, `connections/retries-let-old-connection-reach-successor`.
