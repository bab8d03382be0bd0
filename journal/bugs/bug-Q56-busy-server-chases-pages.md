# Q56 A busy server fetched the pages of all its peers for each rotated caller

**Found by** tracing late calls in `depots-reconnect-small`. No release had it: it came with [one head for every pair](../one-head-for-every-pair.md).

**How it showed.** A server with 600 peers was about 100 blocks behind. It took up to 64 pages from each caller's link, about ten times a second, and its other callers waited 6 to 9 s.

**Cause.** The gate moves to a checkpoint only with the pages of all live peers. The server asked every contact for those, and each answer brought a newer checkpoint. After a move, every ordinary caller needed a page too.

**Fix.** A machine that follows the log and has over 16 peers pulls the blocks from that contact, so only the rotated caller waits. It still uses pages during a long download, or after 30 s without the blocks. Any machine asks one source at a time for many pages.

**Test.** `TestABusyServerTakesBlocksForARotatedCallerAndNotThePagesOfAllItsPeers`: 23 pages without the fix, and at most 2 with it.
