# An added signer never got the stamps from before it was added

**Found by.** The report dayone.

**Showed as.** It refused a cut-off by a time before its addition, and `audit --at` refused its exports.

**Cause.** It asked once, when its link opened. The replica dropped the request, since the link was still a stranger's.

**Fix.** A replica keeps a stranger's request. When the log names that server, the replica answers it, and asks in turn. [dayone-4](bug-dayone-4-restart-loses-stamps.md) mends the signers that were added earlier.

**Wrong guesses.** None.

**Cost.** A replica of 0.9.0 still drops the request, so the stamps come when the link next opens.

**Tests.** `TestAnAddedSignerFetchesTheStampsFromBeforeItsTime` and `audit/added-signer-never-gets-old-stamps`.
