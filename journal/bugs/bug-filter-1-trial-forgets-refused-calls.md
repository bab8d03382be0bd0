# In the mode `report`, `fleet` forgot refused calls

**Found by** the report `filter`, on real processes.

**How it showed.** `fleet` listed a job that the rules would refuse. After a new tag, an unrelated rule or the callee's restart, it said that there had been no such call.

**Cause.** The count lives in memory, and began again with any new rules or tags.

**Fix.** In part. A flow stays until the rules allow its latest call. A restart still loses it, which the answer and the manual now say.

**Test.** `TestA4TheCalleeCountsWhatRulesInTrialWouldRefuse`, and `access/trial-forgets-refused-calls` with `tag` and `edit`. With `restart` it is an expected failure.
