# `ping` blamed UDP for a peer that had been switched off

**Found by.** CI, in which `TestPingWhyAndDoctorNameTheCauseOfAFailedCall` failed once. With 24 copies side by side, 12 did.

**Showed as.** A machine that had been a peer was switched off. `ping` said for minutes that it had passed the gate, and that UDP should be checked.

**Cause.** After a ping without an answer, the command reached the machine again to learn why. A live peer counts as reached at once, even while it is silent. In the test it was a peer only if an earlier, blocked call had gone on and succeeded.

**Fix.** That second attempt always makes a new contact.

**Wrong guesses.** None.

**What remains.** If that contact succeeds because the peer has just restarted, UDP is still blamed (pinged-1). One more echo would tell.

**Cost.** Such a `ping` takes 10 s, where it took 5. With a shorter `--timeout` it names no cause.

**Test.** The same test, whose last step now always pings a live peer and a stranger.
