# A handheld whose modem took over first never found that it was mobile

**Found by** the report `roam`, on real processes.

**How it showed.** It logged the carrier's address in a block.

**Cause.** It judged its place when the route changed, while it still had its depot's address, and not when that address went.

**Fix.** It remembers the address that it has left, and takes the loss of that for a new network.

**Still open.** In two of four runs it became mobile, and had logged one block all the same. Probably it submits the move while it still has both addresses; that was not traced.

**Test.** `field/handover-leaves-handheld-settled`.
