# A handheld did not ask a replica before it let a peer in

**Who found it:** the simulation, when a change to calls shifted the timing of an existing test.

**How it showed:** after a freeze and a new network, a handheld that reached no relay sent packets to a peer whose revocation a replica would have told it of.

**Cause:** the search lists one lead for each address. A routine lead to the replica, due in 5 s, kept out the survey's urgent one, and the survey ended after 2 s.

**Fix:** a lead replaces a like one that is due later.

**Test:** `TestAHandheldThatReachesNoRelayAsksAReplicaBeforeAnyPacket`, "after a freeze".
