# Deputies, second roots and laptops at home did not watch their relay

**Found by.** The report links-4.

**Showed as.** After the relay's power cut, they could not be called for 17 to 23 s.

**Cause.** The fix of [branchsite-5](bug-branchsite-5-rebooted-relay-carries-no-call.md) covered only a root of low rank with no live parent.

**Fix.** Every deputy watches a relay too, as does a root of high rank with no live parent. A second root whose first has no relay becomes its deputy.

**Cost.** A deputy with no link to a replica asks after 1.5 s of quiet, which is about 30 MB a day by arithmetic.
A root of high rank asks only after 6 s, since a whole depot may be such roots on one line. So its callers can wait that long.

**Tests.** `TestWhoeverKeepsADepotCallableNoticesThatTheRelayHasLostPower`, and `relays/lost-relay-link-goes-unnoticed`.
