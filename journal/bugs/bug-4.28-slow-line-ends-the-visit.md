# 4.28: a hail brought no revocation on a slow line

**Found by** independent testing of the fix for 4.24, by a model. 0.7.0 fails the script too.

**Showed as** a cut-off machine that still answered a revoked one after two minutes of traffic with a peer that knew, at a round trip of 1.2 s. At 0.9 s it took 7 s.

**Cause.** A dial that looks for news had 3 s from its start. TCP, TLS and the marks take three round trips, so each visit was closed just before it worked.

**Fix.** A link is alive while it makes progress (`relay/tie.go`). Until it answers, such a dial has 3 s from its last bytes, and 30 s in all. After that it has at least as long again as it took to answer.
That holds for every trial, whatever prompted it. One that answers within 1.5 s, or that nothing takes, ends as it did.

By reading, a visit that became a standing link also kept one of its depot's three places for good. Only trials count now.

**Cost.** A slow visit holds its place for about six round trips. A peer that drags out its handshake can hold one for a minute.

**Left,** until [4.29](bug-4.29-hail-needs-datagrams.md). At a round trip of 3 s or more the dial was closed before TCP had connected.

**Tests.** `TestAHailEvensOutTwoPeersOnASlowLine` (round trips of 1.2 to 2.8 s) and `TestAVisitThatHasBecomeAStandingLinkHoldsNoPlace`. From outside, `depots/slow-line-ends-the-visit`. All failed before.
