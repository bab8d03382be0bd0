# 4.29: a hail brought no revocation where the agent's UDP port is dropped, or at a round trip of 3 s

**Found by** independent testing of the fix for 4.24, by a model.

**Showed as** a cut-off machine that went on answering a revoked one, though it had traffic with a peer that knew. WireGuard and TCP passed between the two, and 7411/udp did not.

**Cause.** A hail carries no mark. The two learnt that they differ from a ping outside the tunnel, and neither dialled without its answer. And a visit was given up after 3 s of silence, before TCP could connect on a slower line.

**Fix.** At each hail both ends send a *word* through the tunnel: the height, and 32 bits of the digest of the denials. It stands in for the answer to the ping if none has come 1.5 s later. So two machines that are even still make no dial.
A dial to a peer that has not answered within 1.5 s has 5 s for each step, as the link itself does.

The word is an echo of the usual size, with another ICMP identifier. So a tunnel of 0.7.0 only replies to it, and passes nothing to its host.

**Not chosen.** Dialling after any unanswered ping. The whole fleet hails while the replicas are down, and a hub rations its answers, so all its peers would dial it every 30 s.

**Cost.** Two more echoes and their replies for each hail. A hub now also dials peers behind NAT that differ from it, in vain, once in 30 s each. Those dials take 8 of its 16 places at most, and two of a depot's three.

**What is left.** No link opens at a round trip of 5 s or more, for a contact either. An agent of 0.7.0 sends no word, so it still needs the datagrams.

**Wrong guess.** Giving every visit 5 s. One that had done its work kept its place for that long, and a depot's peers waited.

**Tests.** `TestAHailEvensOutTwoPeersWithoutDatagramsAndDialsNoneThatIsEven`, `TestAHailEvensOutTwoPeersAtAnyRoundTripThatALinkBears`, `TestAWordReachesItsPeerAndAFloodOfThemDoesNot`.
From outside, `depots/slow-line-ends-the-visit` with `no-datagrams` (5 s) and `slower` (24 s, at a round trip of 3.4 s). Both went past 60 s before.
