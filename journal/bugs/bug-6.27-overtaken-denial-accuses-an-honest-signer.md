# 6.27: a machine that is behind called an honest signer stolen

**Found by** independent checking of a record of requests, by a model. 0.7.0 has it too.

**Showed as** `overspent` and `lapsed` on a machine that got denials and no heads. One of the signer's denials had been overtaken by another's revocation, so it cost nothing, and the next did not fit the budget that the machine knew.

**Cause.** The machine ranks denials at its own head, where the overtaken one is still open.

**Not fixed,** but for the alarm's words, which now give the height and say that the node may be behind. These two runs bring the machine the same bytes:

- **A.** The blocks exist and do not reach it. It should enforce the last denial, and raise nothing.
- **B.** The replicas are down, and a thief signed the same denials. It must not enforce that one (S4), and must raise `overspent` (R12).

Silence while it is stale would break R12 in every outage of over 30 s. Charging a signer for overtaken denials would break R9. A denial that carried the sealed page of the machine that it overtook would tell them apart, but is a new format, too large for a shout.

**Tried, and undone.** The machine also holds the other signer's denial of the overtaken machine. So an overspent signer's queue was made to leave out machines that approvals, or a signer within its budget, have denied.
B can hold that denial too, and there R12 wants only the earliest in force, with the alarm. The model in `TestV6ADenialHoldsUntilItsSlotIsProvedAtTheChangeThatEndedIt` refused the rule on many seeds.
One signer's denials then also decide whether another's is in force, so a thief who overspends can end an honest one.

**Not built.** The signer could charge such a denial to the next epoch, where it waits with no alarm. A thief could then displace it with no `lapsed`.

**Test.** `revocations/overtaken-denial-accuses-honest-signer` is an expected failure.
