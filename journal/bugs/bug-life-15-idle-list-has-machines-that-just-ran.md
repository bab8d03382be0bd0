# `list --idle` listed machines that ran seconds ago

**Found by** the report `life`, on real processes.

**How it showed.** A depot that had just been switched off was unheard for 46 to 67 s.

**Cause.** One unanswered question counted for all the time since the last roll call.

**Fix.** The first question that a machine misses counts only if a neighbour has answered, who would have told of a later sign of life. Otherwise the time runs from that question.

**Test.** `TestWithoutAPolicyASignerStillSaysWhatItHasObserved`, and `ends/idle-list-has-machines-that-just-ran`.
