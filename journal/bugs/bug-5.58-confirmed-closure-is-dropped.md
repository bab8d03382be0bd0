# 5.58 `revoke` dropped the closure that its operator had agreed to

**Found by** independent testing of depot closures, by a model.

**Showed as** a `revoke` that asked to withdraw a depot's tokens, exited with 0 and said nothing of them. The revoked host joined again with the old token.
It took a machine that joined the depot, or the last one leaving, between the plan and the seal.

**Cause.** The signer judges afresh whether a revocation has emptied a depot. Nothing compared that with the plan.

**Fix.** The command withdraws the tokens of each agreed depot that the signer has not closed, as `token withdraw --depot` does, and says so. If it cannot, it exits with 5 and names them.
A repeat for machines that have gone was missed at first, as independent testing of restores by a model showed. It now does the same.

**Cost.** A plan from an old head, which lacks a depot's newer machines, now ends that depot's tokens, as it said that it would.

**Left.** A command that has ended with 5, or with 7 in an outage, leaves it to the signer, which closes only a depot that the revocation empties. A repeat makes its own plan (5.62). The fix caused 5.60, 5.61 and 5.63.

**Tests.** `TestARevocationWithdrawsTheTokensThatItsPlanNamed`; `record/confirmed-closure-is-dropped`, `restores/repeat-drops-the-closure-that-was-agreed`.
