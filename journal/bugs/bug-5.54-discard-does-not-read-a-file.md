# 5.54: `proposal discard FILE` never read the file

**Found by** independent checking of a record of requests, by a model. 0.7.0 has it too.

**Showed as** exit 2, "not a meshlock proposal". An approval that was only in a file could not be taken back as the manual says, and later counted.

**Cause.** The command sent the file's name to the signer, where the other commands send its text.

**Fix.** It reads its argument as they do.

**Tests.** `discard_takes_approval_back.txtar`, `approvals/discard-does-not-read-a-file`.
