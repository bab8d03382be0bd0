# A handheld kept the last network's NAT64 prefix for ten minutes

**Found by** the report `roam`, on real processes.

**How it showed.** It got no revocation and made no call on the second network.

**Cause.** The prefix was asked for when the route changed, before the resolver had. Any answer set the next pause to ten minutes.

**Fix.** The pauses double from 1 s whatever the answer. That costs nine more queries for each change of network. A network that changes its prefix in place is still noticed only within ten minutes.

**Test.** `field/handheld-keeps-the-last-nat64-prefix`.
