# 8.44: a machine that is far behind and has just rotated gets no heads from its peers (open)

**Found by** 10,000 new seeds of the fleet's storms on 22a8bab. Seed 3070412128 fails P2. It was not tried on real processes.

**Showed as** a machine that stayed at height 6 for a minute, cut off together with three peers at 268.

**Cause, from that trace.** Block 269 sealed its rotation, and it got that head only as evidence, a moment before the cut. It then shows a credential that the peers' head does not hold, so they serve it nothing.
Its evidence would prove that credential. But it announces evidence only to a peer that is far behind (`offerFront`), and these are one block behind it. Its marks give its whole head, so they never ask.

**Not fixed.** Nothing was tried, for lack of time. It should end once any of them reaches a server. The seed passes on ba34f6c, which may only be a matter of other draws.

**Test.** `TestAMachineThatIsFarBehindAndHasJustRotatedCatchesUpFromItsPeers` runs the seed as an expected failure.
