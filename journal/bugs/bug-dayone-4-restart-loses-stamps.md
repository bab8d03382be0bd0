# A restart between fetching blocks and stamps lost those stamps

**Found by.** The report dayone.

**Showed as.** The server refused a cut-off by any time in that stretch, for good.

**Cause.** A server asked for stamps from its head at the start, or from the highest stamp that it had since heard.

**Fix.** The book stores the height below which stamps have come without a hole, and asks from there. Only consecutive pages raise it, or new stamps on a link whose last page has come. An empty page is now answered too.

**Wrong guesses.** None.

**Cost.** A store from 0.9.0 fetches all stamps once. One peer's last page counts as the end, so a hole remains if that peer lacks the stamps too and the links to the others close before they have answered.

**Tests.** `TestASignerThatRestartsBetweenBlocksAndStampsStillFetchesThem` and `audit/restart-while-catching-up-loses-stamps`.
