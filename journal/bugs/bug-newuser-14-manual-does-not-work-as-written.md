# newuser-14: three steps of the manual failed as written

**Found by.** The report newuser-14, and following the manual on real processes.

**Showed as.** The runbook for a lost quorum found no token for `marketing-01`, and an ID for a machine of `Leeds, North`. After deployment.md, operations.md replaced a replica at an address that it never had, and used a revoked machine.

**Cause.** The runbook's line ignored the apostrophe that protects a cell, and counted commas from the left. The test of operations.md did not start from where deployment.md ends.

**Fix.** The line drops the apostrophe and takes the last column. operations.md uses deployment.md's addresses, and joins a second laptop.

**Wrong guesses.** None.

**Cost.** A name with a comma or a quote needs its token given by hand.

**Test.** `TestDailyOperation`, which now revokes `laptop1` first and compares the address, and `tokens/runbook-misses-a-machines-token`.
