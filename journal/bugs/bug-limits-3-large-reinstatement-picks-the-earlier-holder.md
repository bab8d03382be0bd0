# A reinstatement of over 1,000 machines let in the stolen earlier holder of a name

**Found by:** limits-3, in the testing of 0.10.0 on real processes.

**Showed as:** The first proposal was sealed with the stolen machine, and the second was refused whole.

**Cause:** Names and addresses were compared within one proposal, after the list had been split into thousands.

**Fix:** The command compares them over the whole list, before it splits that. The drafter's copy of the check is deleted.

**Test:** `suspensions/large-reinstatement-picks-the-earlier-holder`.
