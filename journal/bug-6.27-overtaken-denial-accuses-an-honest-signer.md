# 6.27: a machine that is behind called an honest signer stolen

**Found by** independent checking of a record of requests, by a model. 0.7.0 has it too.

**Showed as** `overspent` and `lapsed` on a machine that got denials and no heads. One of the signer's denials had been overtaken by another's revocation, so it cost nothing, and the next did not fit the budget that the machine knew.

**Cause.** The machine ranks denials at its own head, where the overtaken one is still open.

**Not fixed,** but for the alarm's words, which now give the height and say that the node may be behind. These two runs bring the machine the same bytes:

- **A.** The blocks exist and do not reach it. It should enforce the last denial, and raise nothing.
- **B.** The replicas are down, and a thief signed the same denials. It must not enforce that one (S4), and must raise `overspent` (R12).

Silence while it is stale would break R12 in every outage of over 30 s. Charging a signer for overtaken denials would break R9. A denial that carried the sealed page of the machine that it overtook would tell them apart, but is a new format, too large for a shout.

**Test.** `record/overtaken-denial-accuses-honest-signer` is an expected failure.
