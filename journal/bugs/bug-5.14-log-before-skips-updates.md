# 5.14: paging with `log --before` skipped updates

**Found by** independent testing of daily work, by a model, from the code.

**Cause.** `--limit` cut the list inside a block, and `--before` can only name a height.

**Fix.** The last block is always listed whole.

**Tests.** `TestPagingThroughTheLogSkipsNoUpdate`.
