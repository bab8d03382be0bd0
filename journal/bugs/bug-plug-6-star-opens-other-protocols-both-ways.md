# One SCTP packet opened all of its sender's SCTP ports

**Found by** a tester of clients and connectors, on real processes.

**How it showed.** A machine that may call nothing reached three ports of an admin who had called it.

**Cause.** The filter read ports only for TCP and UDP, so any other protocol was one flow.

**Fix.** It reads those of SCTP, DCCP and UDP-Lite too. A protocol without ports is still one flow with each peer.

**Test.** `TestOnlyAnswersComeBackInAnyProtocolThatHasPorts`, and `access/star-opens-other-protocols-both-ways`.
