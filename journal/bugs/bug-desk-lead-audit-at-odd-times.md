# `audit --at TIME` misread a pipe

**Found by:** a lead of desk, which suspects repeated.

**Showed as:** It said that a sound export was no log.

**Cause:** A time takes a second pass over the file.

**Fix:** A pipe is refused with that cause.

**Wrong guesses:** The lead also questions the answer for a time before the genesis, which was refused for a while. But no machine was trusted then, so that answer is right, and `TestAuditNeedsOnlyTheFileAndTheHash` requires it.

**Cost:** None.

**Test:** `TestAuditSaysThatATimeNeedsAFileThatCanBeReadAgain`.
