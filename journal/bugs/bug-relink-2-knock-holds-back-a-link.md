# A knock held back a link that was needed

**Found by** outside testing of the fix for [a late depot's pages](bug-K34-contacts-send-a-late-depot-pages.md). No release had this bug.

**How it showed.** A callee took no datagram at its link port, on an empty line with a round trip of 0.35 s. The first exchange took 5.3 s, where it had taken 3.3 s.

**Cause.** A caller without an Answer measured the path with an empty TCP connection, the knock. It took any slow path for a full line, and held its links back for 3.5 s. So it did if the callee had moved.

**Fix.** The knock and the longer wait are deleted, so silence holds links back for 2 s at most again. The exchange took 3.3 s in three runs.

**Wrong guess.** That the knock explained a failure of `calls/off-machines-crowd-out-calls`, in which the agent used 0.19 of a core.
With that agent on one core beside two busy loops, the case passed before the knock, with it and after it. Beside eight, all three builds reached no healthy machine, and two of them also lost their open tunnel. That is not fixed.

**Cost.** On a full line, lost Calls turn into links after 1.5 s again. The effect on `backlog-then-burst` was not measured.

**Tests.** `TestAnUnansweredCallOpensNoConnectionAndHoldsLinksForTwoSecondsAtMost` replaces the test of the longer wait. Also `depots/knock-holds-back-a-needed-link`.
