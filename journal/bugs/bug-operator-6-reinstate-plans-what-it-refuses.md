# `reinstate --dry-run` promised what the command then refused

**Found by:** operator-6, in the testing of 0.10.0 on real processes.

**Showed as:** The plan listed a depot in which one machine's name had been taken.

**Cause:** The command previewed each proposal, and ignored the problem that the preview gave.

**Fix:** A problem in the preview refuses the command, in a dry run too.

**Test:** `suspensions/reinstate-plans-what-it-refuses`.
