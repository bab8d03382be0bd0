# Three suspicions about the view and the survey

**Found by** reading, in independent testing by a model. The first two showed in the simulation at once. None was run on real processes.

| Suspicion | Cause | Fix and cost | Test |
|---|---|---|---|
| With the lock off, a replica that is behind lets in a machine that the head shows revoked | A listing skipped the gate. | The view refuses an admission that it knows has ended. | `TestWithTheLockOffAReplicaThatIsBehindLetsNoRevokedMachineIn` |
| A depot that starts together ends its survey among its own stale machines | A parent and its twin were two answers. | A machine says that it is unsure until it has had an answer that counts, and its depot does not count it meanwhile. A depot that starts cut off now waits the whole 2 s. | `TestADepotThatStartsTogetherWaitsForWordFromOutside` |

**Not fixed: a restored machine with an old key cannot read its peers' revocations.** Take a peer that holds only a roster, and a caller with a well-signed credential whose fingerprint that roster lacks.
In one run the caller is a member that was restored. In another it was revoked long ago, and names a slot whose two bytes of occupant match its own, which a vouch does not cover. The peer sees the same bytes, and must give the log to one and not to the other (S11).
It does read where the two can be told apart: at every server, and at a machine that still holds the block of its rotation.
