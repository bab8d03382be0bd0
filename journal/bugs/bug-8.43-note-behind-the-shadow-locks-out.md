# 8.43: a machine with a whole shadow waited because its note was behind

**Found by** independent testing of the fix of [4.38](bug-4.38-stale-shadow-passes-for-lost-journal.md), which brought it, by a model. No release has it.

**Showed as** no traffic while the replicas were down. The machine had seen a denial sealed on a read-only disk, and then lost its journal.

**Cause.** The shadow took the digest that the note was to have, which the disk never got. The start took the difference for a stale shadow.

**Fix.** The shadow takes a digest only once the note's file has it. A crash between those two writes, with a lost journal too, still costs the wait.

At first a clean stop ended between them too, since it flushed the shadow before the note. Independent testing of this fix, by a model, found that. It now flushes the shadow last as well.

**Tests.** `machines/note-behind-the-shadow-locks-out`, `machines/stop-leaves-the-shadow-behind-the-note`.
