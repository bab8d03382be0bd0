# 7.31: a leader of 0.7.0 offers a lapsed admission, and nothing is sealed meanwhile

**Found by** independent testing of restores and upgrades, by a model.

**Open.**

**Shows as** about 17 s in which nothing is sealed, not even a revocation. It takes upgraded signers, a leading replica of 0.7.0, and a join that races its depot's closure.

**Cause.** 0.7.0 knows no proviso, so it packs the lapsed update into every block, and upgraded signers refuse each. That ends when its pool expires the update, 15 to 20 s after it was last submitted.

**Why it stays.** This is from a reading of 0.7.0's pool; no fix was built. An update leaves that pool when it expires, or through a block that is sealed. An issuer cannot take it back,
and a replacement with the same number queues behind it. Voting for the block would admit a machine on a withdrawn token, which is worse than the wait.

**To avoid it,** upgrade the replicas first, as the manual advises.

**Test.** `restores/old-leader-offers-a-lapsed-admission`, an expected failure.
