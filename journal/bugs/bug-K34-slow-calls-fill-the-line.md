# Calls that were only slow filled their depot's line

**Found by** the lab's `backlog-then-burst` and `full-uplink` (K34), and review-4.

**How it showed.** With round trips of up to 0.4 s, two of three calls into the largest depot also dialled a link, and each Call was sent 2.4 times. That was so before any fault.

**Causes.**

- A first call knows no round trip. It sent a copy after 0.2 s and another after 0.4 s, and then dialled.
- The caller hung up when the Answer came, but that ended nothing. The guard had queued its introduction with the dial, and a host finishes the handshake of a link that has anything queued. The simulation drops such a dial, so no simulated test could show this.
- A callee charged its callers by the clock. After losing the processor for 32 ms it called itself busy, even with five callers a second.
- A callee that really was busy often did not say so. Its Confirms waited in the host's queue, for up to 6 s, while Calls passed them and were answered.
- After 2 s of "busy", the caller dialled.

**Fix.** The introduction goes with a link's first frame. Without relays or agents of 0.8.0, copies back off and a link waits 1.5 s.
One caller is charged 2 ms at most, a callee counts the Confirms in the host's queue, and a callee's own "busy" holds links back for 10 s.
A busy callee also keeps up to 8,192 Calls unopened, and answers them in order. The gain of that queue does not stand clear of the lab's noise.

**Cost.** In such a network a lost Call costs 0.4 s for 0.2, and a callee that answers no datagram is dialled 1.1 s later.

**Wrong guess.** That ending the abandoned dials would be enough. Behind a full router the Answer takes 1.3 s, and by then most of the handshake has crossed.

**Tests.** `TestADialQueuesNothingUntilItIsUsedOrOpen`, `TestACallThatIsOnlySlowGetsFewCopiesAndNoLink`, `TestABusyCalleeIsCalledAgainAndNotDialled`,
`TestACalleeThatLostTheProcessorForAMomentIsNotBusy`, `TestACalleeTakesNoMoreCallsWhileConfirmsQueueBehindItsOtherWork`.
