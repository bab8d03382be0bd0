# A broken test kept the rules from going back to `report`

**Found by** the report `filter`, on real processes.

**How it showed.** A token that was older than a test admitted a machine that broke it. The unchanged file was then refused, even with `--mode report`.

**Cause.** Every file had to pass its tests for the machines' tags, and neither the new test nor the join looks at the other.

**Fix.** In part. The unchanged rules can always go to `report`. The join still succeeds, what the test denies stays shut, and other changes of the rules wait for a retag, as the manual now says.

**Test.** `access/older-token-breaks-a-test`.
