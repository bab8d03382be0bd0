# 5.64 A thief's denial had signers approve a revocation that nobody had asked them to

**Found by** independent testing of the fix of [1.26](bug-1.26-old-discard-undoes-a-later-revocation.md), by a model.

**Showed as** a machine that was revoked for good with one operator's approval, though the plan of a stolen signer's removal said that its denial would end.
The heir had proposed that revocation by hand, and the thief then denied the machine.

**Cause.** Signers took any approval by the heir for its word that a denial preceded the theft. Until the fix of 1.26 a discard had stopped them. 0.7.0 has neither.

**Fix.** The heir says so apart from its approval, and the others follow only when they hold both. That word is recorded as a discard, under a name for the denial, so it is signed, stored and passed on with no new format.

Heeding old discards again would have brought 1.26 back, and left the case with no discard.

**Cost.** Each denial that the heir chooses takes one of its 256 remembered discards. If that mail is lost, the revocation waits for the signers' next comparison, every 10 s.

**Tests.** `TestNobodyStandsInForADenialThatTheHeirDidNotChoose`, `TestSignersFollowTheHeirThoughItsChoiceComesAfterItsProposal`; `record/thiefs-denial-seals-a-rejected-proposal`.
