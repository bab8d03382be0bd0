# The preview hid the largest gain

**Found by** the report `filter`, on real processes.

**How it showed.** 25 lines about pings hid that one laptop gained every port of 499 machines.

**Cause.** Gains were ranked by their callers alone.

**Fix.** The preview has the 25 with the most pairs of machines, and any others among the 25 with the most pairs times ports. A small gain can still be left out, and the last line counts those.

**Test.** `TestThePreviewShowsTheLargestGainsByPairsAndByPorts` and `access/preview-hides-the-largest-gain`.
