# 7.31: a leader of 0.7.0 offered a lapsed admission, and nothing was sealed meanwhile

**Found by** independent testing of restores and upgrades, by a model. The fix of 5.41 brought it.

**Showed as** about 17 s in which nothing was sealed, not even a revocation. It took upgraded signers, a leading replica of 0.7.0, and a join that raced its depot's closure.

**Cause.** 0.7.0 knows no proviso, so it packed the lapsed update into every block, and upgraded signers refused each. That ended when its pool expired the update.

**Fix.** The rule is that no machine gets in by a lapsed admission, and signers now enforce just that: they vote for a block in which all such admissions are refused.
The issuer brings that about by withdrawing their tokens by key, which the closure had ended anyway. Every release packs withdrawals before admissions, and refuses a machine whose token is withdrawn.
An update may hold other machines too, so a proviso now says whom it covers: the admission that it copies, and the later ones into that depot. The issuer puts those with a depot's token last.

**Cost.** One more update in the log whenever an admission lapses, under any leader. A leader of 0.7.0 builds a refused block again only once a second.

**Left.** If the issuer fails between submitting the admission and reading the closure, the wait is as before. Other signers could withdraw the tokens, but a stolen issuer could then make them log keys of its choice.
By reading, 0.7.0 builds a block again only if more signers refuse it than may lie, so with too few upgraded to do that, and too few others for a quorum, it still waits.

**Wrong guess.** A first reading held that no fix was possible, since the update cannot be taken out of 0.7.0's pool. It need not be.

**Tests.** `TestALapsedUpdateHoldsUpNoLeaderThatCannotLeaveItOut`; `restores/old-leader-offers-a-lapsed-admission`.
