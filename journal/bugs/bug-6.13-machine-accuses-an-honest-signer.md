# 6.13 A machine that had missed a refill accused an honest signer

**Found by** independent checking of a record of requests, by a model.

**How it showed.** It could receive and not send, so it got denials and no heads. It raised `overspent` and `lapsed` for sealed revocations.

**Cause.** A denial of a later epoch was judged by the old epoch's budget.

**Fix.** Such a denial raises no alarm until the node reaches its epoch. It is still not enforced beyond the budget that the node knows, or a thief could exceed its own by dating denials ahead.

**Tests.** `TestANodeThatHasMissedARefillAccusesNobody`. From outside: `revocations/one-way-machine-accuses-honest-signer`.
