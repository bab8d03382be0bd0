# A small site that got new addresses turned mobile

**Found by:** life-4, and as roam-4, in the testing of 0.10.0 on real processes.

**Showed as:** A broken uplink suspended its running machines, and they could not call each other on their LAN.

**Cause:** Relays hid two or three machines on one line from each other, taking them for handhelds in a hotel.

**Fix:** That exception is deleted.

**Cost:** Two handhelds of one depot that can reach each other in a hotel settle there, which costs a block each.

**Test:** `TestTwoMachinesThatFindEachOtherOnANewNetworkSettleThere`, `ends/renumbered-site-ends-at-a-cut` and `field/renumbered-branch-turns-mobile`.
