# 5.67 After a restore, a discard takes back the renewed approval of another proposal (open)

**Found by** independent testing of the fix of [5.50](bug-5.50-restore-takes-back-a-renewed-approval.md), by a model.

**Showed as** an approval that no signer counted. It had been discarded before a backup and given again after it. The restored signer then discarded another proposal in an outage. 0.7.0 does the same.

**Cause.** That discard signs the old disk's list as the newest, and the list outranks the word that a discard was undone.

**Not fixed.** Two ways were weighed, and neither was built. Taking the entry off the list when the news comes is too late, since the others have dropped the approval and the signer would have to sign it again unasked.
Letting an undone discard outrank the list would count an approval that was taken back on 0.7.0. A revocation that nobody wants is worse than one that waits: running `approve` again mends this.

**Test.** `approvals/discard-after-restore-takes-back-another` is an expected failure.
