# 8.44: a machine that is far behind and has just rotated gets no heads from its peers

**Found by** 10,000 new seeds of the fleet's storms on 22a8bab. Seed 3070412128 fails P2. It was not tried on real processes.

**Showed as** a machine that stayed at height 6 for a minute, cut off together with three peers at 268.

**Cause, from that trace.** Block 269 sealed its rotation, and it got that head only as evidence, a moment before the cut. It then shows a credential that the peers' head does not hold, so they serve it nothing.
Its evidence would prove that credential. But it announces evidence only to a peer that is far behind (`offerFront`), and these are one block behind it. Its marks give its whole head, so they never ask.

**Fix (K45).** Peers know a machine by its binding, so the bug was left only while agents of 0.8.0 are supported. A machine whose credential is ahead of its whole head now also shows the last four that it gave up. It stores them in `earlier`.

**Cost.** In such a network, one more small write at a rotation that arrives as evidence, and up to 1 kB on each link until the whole head arrives.

**Tests.** The seed had stopped showing the bug, so `TestAMachineWithNoBindingThatHasJustRotatedCatchesUpFromItsPeers` stages it.
