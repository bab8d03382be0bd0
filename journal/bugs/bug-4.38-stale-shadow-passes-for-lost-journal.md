# 4.38: a shadow that was out of date passed for a lost journal

**Found by** independent testing of the fix of [8.42](bug-8.42-second-start-without-journal.md), which brought it, by a model. No release has it.

**Showed as** a machine that answered a revoked peer at once. It had run 0.7.0 for a while, stored a denial too large for the note, lost its journal, and been upgraded again.

**Cause.** The shadow counted as current if it had each of the note's copies. That says nothing of a denial for which the note had no room.

**Fix.** The shadow has the digest that the note's file has too, and must match it. It costs one more write of the shadow, in memory, when the digest changes.

**Wrong guess.** That the match was needed only if the note says that its copies are not all. A note of 0.7.0 never says so.

**Test.** `machines/stale-shadow-passes-for-lost-journal`.
