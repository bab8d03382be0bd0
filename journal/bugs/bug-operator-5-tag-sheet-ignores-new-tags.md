# `tag --csv` ignored a column "new tags"

**Found by:** operator-5, in the testing of 0.10.0 on real processes.

**Showed as:** Exit 0, and the machine kept its access.

**Cause:** `rename` and `move` read columns called "new ...", and `tag` reads `tags`.

**Fix:** A sheet with that column is refused.

**Test:** `access/tag-sheet-ignores-new-tags`.
