# `replica set` took replicas that were not running

**Found by:** the list of known issues.

**Showed as:** The change was sealed, and nothing more could be until the new replicas ran or `--coordinator` was used. `replica add` could do the same.

**Cause:** Nothing asked whether the new group had a majority.

**Fix:** `replica add`, `replace` and `set` call each replica, which must prove its key. If new ones do not answer and the rest are no majority, they exit with 5 and propose nothing. A dry run says so.

**Wrong guesses:** None.

**Cost:** A few seconds if a replica's host is silent. Only the proposer checks, so a new replica that stops before the last approval is not noticed. A removal is never refused, nor is a move, whose replica restarts after the seal.

**Test:** `TestScripts/replicas_that_do_not_run`.
