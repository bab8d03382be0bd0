# 7.3: a failover or power cut during a large block stopped sealing for minutes

**Found by** independent testing of servers, by a model.

**Showed as** no block for 9 minutes on lines of 1 Mbit/s, in which one signer sent 56 MB.

**Cause.** Everything is repeated on a timer, three or four times a second, and each report carried the locked block. Copies queued faster than they left, and votes stood behind them.

**Fix.** `node.Repeater` drops a large frame while its last copy is on the line. Requests, replies, reports, submissions, mail and Raft's entries all go through it.
That alone leaves 33 copies for each starting signer to send, one for each asker and replica, so reports to signers and queries now leave the body out. The signature never covered it.
A starting signer that lacks the block fetches it from one holder. Votes and heartbeats pass the queue.

The wish for a brief report is a mark in the nonce. A new kind of message would have had to go beside the old one, for 0.7.0, and new signers would have answered both.

**Cost.** A large frame that was really lost comes again up to 8 s later. A lying signer can keep starting signers listening for their full 20 s, by naming a block and withholding it.
Signers of 0.7.0 still send whole reports. The leader's roll call and each status still carry the block once.

**Result.** In the scripts, the revocation after a failover took 5.2 s, and after the power cut 3.5 s, with 0.2 to 0.3 MB sent (one run each, on a busy host).

**Tests.** `TestARepeatWaitsForTheLastCopyAndThenComes`, `TestSealingGoesOnOverThinLinesWhileSignersAreLockedOnALargeBlock` (fails without the repeater, and without brief reports),
`TestALargeBlockCrossesThinLinesOnceToBeSealed`, `TestReplicasOnThinLinesKeepTheirLeaderThroughALargeBlock`, `TestLargeBlocksAndFaultsOnThinLinesBetweenServers`;
`e2e/outside/servers/failover-during-a-large-block` and `power-cut-during-a-large-block`.

**Left.** With the replicas themselves on 1 Mbit/s, each link's window adds up to a queue of about a second, and a block of 150 kB cost one election in the simulation. At 2 Mbit/s it costs none.
