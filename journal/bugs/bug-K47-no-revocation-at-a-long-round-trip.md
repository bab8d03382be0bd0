# K47: at a round trip of 5 s, peers passed a cut-off machine no revocation

**Found by** the list of known bugs.

**Showed as** a machine that went on talking to a revoked peer in simulation, although it had a live tunnel to another peer that held the denial.

**Cause.** Denials cross on links. Both ends gave up a handshake after 5 s of silence, so no link opened.

**Fix.** A dial that a hail prompts may be silent for 10 s. So may any caller once its TLS greeting has been answered. Other dials keep their limit, and so does a caller that has sent no greeting.
A silent dial stops counting towards the limits on visits at the moment when it used to be closed, so peers that cannot be dialled hold up the others no longer than before.

**Wrong guesses.** A longer limit was thought to let strangers hold handshakes for longer. They could already hold one for 15 s by sending a byte now and then, and that bound stays.
Waiting longer only for a peer that answers pings late would miss the paths that drop datagrams.

**Cost.** A hub may have about three times as many unanswered dials open. A caller that dies in the middle of a handshake is dropped 5 s later.

**Left.** The limit is now 10 s, and still 5 s if either end runs 0.9.0. WireGuard replaces an unanswered handshake after about 5 s, so on such a path a tunnel itself ends within three minutes.

**Tests.** `TestAHailEvensOutTwoPeersAtARoundTripThatNoLinkBears` and `TestAHailEvensOutTwoPeersAtRoundTripsThatOnlyAPatientDialBears` in simulation;
`TestOnlyAPatientDialMayBeSilentForTwiceAsLong` and `TestACallerMayBeSilentForTwiceAsLongOnlyAfterItsGreeting` for the real host. The fix was not tried on separate processes.
