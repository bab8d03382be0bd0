# 7.22: a leader of 0.7.0 stalls on a held change while few signers are upgraded

**Found by** independent checking of a record of requests, by a model.

**Showed as** no seal at all. The one upgraded signer was needed for the quorum, and refused a cut in the budget that would end the denials of a signer that was down.

**Cause.** It is what [1.18](bug-1.18-old-leader-stalls-on-a-held-change.md) left: the old leader puts the change in every block, and the revocations that would free it lack approvals.

**Not fixed.** The old leader leaves a change out only for a better one or a recovery, and both take approvals. So the signer can vote for the change, which lets revoked machines in, or revoke them on its own budget. It gets the same messages in these runs:

- **A.** It is the only upgraded signer, and the issuer is honest. It should revoke them.
- **B.** Eleven are upgraded. A thief who holds the old replicas shows each of them 16 other denials, and passes on no approval. If each revokes, 176 legitimate machines are gone for good, against S4's 16.

The wait ends when an operator approves the revocations that `proposal list` shows, the issuer returns, or the replicas are upgraded. Upgrading the replicas first avoids it.

**Test.** `restores/old-leader-stalls-with-few-upgraded` is an expected failure.
