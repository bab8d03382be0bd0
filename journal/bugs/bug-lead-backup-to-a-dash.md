# `backup -` wrote a file called `-`

**Found by.** The report dayone.

**Showed as.** A pipe got no backup, and the command succeeded.

**Cause.** Inputs take `-` for standard input, but outputs took it for a name.

**Fix.** `backup` and `export` refuse it.

**Wrong guesses.** None.

**Cost.** Such a file must be given as `./-`.

**Tests.** `TestABackupIsNotWrittenToAFileCalledDash`.
