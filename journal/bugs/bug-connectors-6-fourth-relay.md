# A fourth relay carried no calls into some depots

**Found by.** The report connectors-6.

**Showed as.** A site that reached one of four relays could not call the depots that ranked that relay last.

**Cause.** Roots kept links to three relays only.

**Fix.** Roots keep a link to every relay.

**Cost.** With more than three relays, each further one costs every root an idle link and a copy of each denial. A relay has as many links as it had in a network of three.

**Test.** `TestASiteThatReachesOneOfFourRelaysCallsEveryDepot`, in which 6 of 24 depots failed without the fix.
