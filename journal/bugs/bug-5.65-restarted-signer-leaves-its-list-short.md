# 5.65 A restart stopped a restored signer from mending its list

**Found by** independent testing of the fix of [5.50](bug-5.50-restore-takes-back-a-renewed-approval.md), by a model.

**Showed as** a revocation that a signer of 0.7.0 sealed with a discarded approval. The approver had been restored in an outage, had discarded another proposal, and had restarted.

**Cause.** A signer mended its list only in the run that had signed it.

**Fix.** It also adds a standing discard when the news is older than what its disk holds: a discard from before its list, or a list from before its discard. That shows that one was signed without the other.

A stored flag would be in every backup, and so bring 5.50 back.

**Left.** Without the flag this goes by the signer's own clock, so one that was set back across the restore can still leave the list short after a restart. Only 0.7.0 depends on the list.
A restored signer that hears of a discard, but not yet that it was undone, may have to approve once more.

**Tests.** The two restarts in `TestARestoredSignerRevivesNoApprovalThatItTookBack`; `record/restarted-signer-leaves-its-list-short`.
