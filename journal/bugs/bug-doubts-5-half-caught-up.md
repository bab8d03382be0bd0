# doubts-5 A machine that had jumped past a revocation let the revoked peer in

**Found by** the report `doubts`, on real processes. It was known as Q12.

**How it showed.** A till took a checkpoint and one page from a newcomer, and talked to it. Its line then broke. It went on to talk to a laptop that an earlier block had revoked, while `status` showed the old height.

**Cause.** Each slot was judged by the newest page held for it, so one machine judged different peers by different heads.

**Fix.** The gate has [one head](../one-head-for-every-pair.md). Letting the newcomer in moves that head, and no older page counts from then on, even after a restart. A kept machine's replaced key ends in the same way.

**Tests.** `TestP1AMachineThatHasLetANewcomerInRefusesWhomEarlierBlocksRevoked`, `TestP6ACheckpointWithWithheldPagesStopsNoTraffic` and `TestP6ANewcomerGetsInWithThePagesOfTheLivePeersAndPartsNone`. From outside: `half-caught-up-machine-lets-a-revoked-peer-in`.
