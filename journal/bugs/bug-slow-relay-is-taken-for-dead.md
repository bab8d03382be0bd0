# A slow relay lost its standing links

**Found by** the review of 0.10.0's design, as its loop L7.

**How it showed.** A collapsed run dialled 2,777 standing links, against 93. A relay without a door then refused calls.

**Cause.** A link that owed a word was closed as soon as a knock at the relay's port got through, and the kernel answers knocks. Otherwise it was closed after 6.5 s. A late link also had the relay's next address dialled.

**Fix.** A silent link to a relay is held. It gets a successor once no other relay has answered either, or a knock fails, or after 30 s, and the first of the two to speak is kept. While all are silent, one dial is made at a time.

**Tests.** `TestLinksToRelaysThatStandStillAreKept`, `TestALinkToOneRelayThatStaysSilentIsReplaced` and `TestADepotWhoseNATForgetsItsLinksStaysCallable`.
