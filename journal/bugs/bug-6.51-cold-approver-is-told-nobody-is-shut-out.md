# 6.51: a cold approver was told that a removal shuts out nobody

**Found by** independent testing of proposals, by a model.

**Showed as** "It hands over 0 machines, and shuts out 0" from `approve --offline`, for any removal.

**Cause.** The counts need a log. Without one they stayed zero, and were printed.

**Fix.** It says that it cannot tell, and which command does.

**Tests.** `TestScripts/offline_removal`; `approvals/cold-approver-is-told-nobody-is-shut-out`.
