# Where sites share a private range, newcomers followed themselves or another depot

**Found by.** The reports connectors-1, connectors-2 and connectors-11.

**Showed as.** Joins took up to 19 s. Some sites then had no root, so nobody could call them, and with the replicas dead they heard of no revocation.

**Cause.** A machine without a roster took whoever answered at a parent's address, and never looked again.

**Fix.** A link is judged again when the roster first shows who is at its other end, and in each pass that uses it as a parent. Until then the answering end prevents loops: without a roster it serves only newcomers that claim a higher slot. A named parent that takes no connection is passed over after 0.3 s, like any other parent.

**Wrong guesses.** Refusing a parent that already depends on this machine caught loops of one and two, but not of three. Hanging up in the repair loop came too late: the link had answered by then, which cancelled the dial of the next candidate.

**Test.** `TestEverySiteOfADepotHasARootThoughAllShareOneRange` and `TestANewcomerAtAnotherDepotsSiteDoesNotFollowThatDepot`.
