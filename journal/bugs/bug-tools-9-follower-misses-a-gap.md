# A follower that stopped inside the last lost block got no `gap` event

**Found by:** tools-9.

**Showed as:** `log --after N.0` gave neither the rest of block N nor a gap.

**Cause:** The gap had the ID `N.0`, which a real event had had.

**Fix:** The gap has an index above that of any event.

**Wrong guesses:** None.

**Cost:** A follower whose last stored ID is a gap's old one is told of that gap once more.

**Test:** `TestAFollowerThatStoppedInsideTheLastLostBlockIsToldOfTheGap`.
