# False manifests of denials cost a stranger nothing

**Found by** review-8.

**How it showed.** In simulation, a node fetched and hashed every object that a stranger offered as a denial, though each was garbage.

**Cause.** An object that did not decode was dropped silently, and none was compared with the denial that its manifest named.

**Fix.** After one such object, no more are taken from that stranger's link. Another try costs it a handshake. No cost to honest nodes.

**Not changed.** Open offers are bounded for each link, and not in all. One bound for all would let strangers crowd out a contact's true denial.

**Test.** `TestAStrangerWhoseDenialWasGarbageIsAskedForNoMore`.
