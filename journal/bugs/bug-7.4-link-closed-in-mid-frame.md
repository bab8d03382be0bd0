# 7.4: empty replicas never got the log over thin lines

**Found by** independent testing of servers, by a model.

**Showed as** height 0 after two minutes, with 33 MB sent for a log of 1.8 MB.

**Cause.** A replica closed a server's link 5 s after its last whole message, and the batch began again on the next link.

**Fix.** A link is alive while bytes arrive. The other end needed the same: a signer's pings wait behind its upload, so it got no echoes, and gives up after 3 s.
The word of health now passes the queue each second, both ways.

**Cost.** A server that drips a frame counts as linked.

**Tests.** `TestASignersLinkLivesWhileOneFrameTakesLong`, `TestEmptyReplicasGetTheLogOverThinLines`; `e2e/outside/servers/empty-replicas-behind-thin-lines`.
The second test passes with either half of the fix, which is why the first was added.
