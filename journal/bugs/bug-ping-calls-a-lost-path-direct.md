# `ping` said "direct" of a relayed path

**Found by.** An independent record of clients behind NAT, on the work in a2454cdd.

**Showed as.** Once, at a site without UDP.

**Cause.** `ping` reads the path after the reply. A peer that has just been removed has no relay, which looked like a direct path.

**Fix.** `ping` tells the two apart, and pings again.

**Test.** `TestAPeerThatHasJustGoneIsNotCalledDirect`.
