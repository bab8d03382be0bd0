# A machine that kept stalling never let its only neighbour in

**Found by:** drowsy-1, in the testing of the fix for stale-4 on real processes.

**Showed as:** With its site's line down, a machine that stood still for 0.8 s in every 1.7 s answered no call. 0.10.0 did.

**Cause:** Each stall began the survey again, with a new limit. The neighbour's echo counted as an answer, which reset the count of stalls, but a peer cannot vouch for itself.

**Fix:** For the only node that answers, the limit runs from the first of those surveys.

**Wrong guesses:** Counting such a survey among the three stalls in a row would have taken 5.4 s, which is over the limit for a call.

**Test:** `machines/stalling-machine-never-lets-its-only-neighbour-in`.
