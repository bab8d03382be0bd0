# 7.22: a leader of 0.7.0 stalls on a held change while few signers are upgraded

**Found by** independent checking of a record of requests, by a model.

**Showed as** no seal at all. The one upgraded signer was needed for the quorum, and refused a cut in the budget that would end the denials of a signer that was down.

**Cause.** It is what [1.18](bug-1.18-old-leader-stalls-on-a-held-change.md) left: the old leader puts the change in every block, and the revocations that would free it lack approvals.

**Not fixed.** Voting for the change lets revoked machines in. Revoking them alone would give a thief this signer's budget as well as its own. Neither was built.
The wait ends when an operator approves the revocations that `proposal list` shows, the issuer returns, or the replicas are upgraded. Upgrading the replicas first avoids it.

**Test.** `restores/old-leader-stalls-with-few-upgraded` is an expected failure.
