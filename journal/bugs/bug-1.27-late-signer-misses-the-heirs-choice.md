# 1.27: the heir's choice did not pass through signers of 0.7.0

**Found by** independent testing of the fix of [5.64](bug-5.64-thiefs-denial-seals-a-rejected-proposal.md), which brought it, by a model. 0.7.0 does not have that code.

**Showed as** a revoked machine that talked again after a stolen signer's removal, in mid-upgrade. The heir had gone off, and the other upgraded signers had been away at the last approval.

**Cause.** The choice travelled only as a discard, which 0.7.0 does not pass on.

**Fix.** It goes on the heir's list of retractions too, which 0.7.0 does pass on. So an heir that has just been restored can sign that list from an old disk, as in 5.67.

**Noticed and left.** With four signers, one just restarted and one off at the last approval, such a machine talked for 6 to 8 s, until its revocation had the approvals. It did before 5.64's fix too. There is no script, and it was not traced.

**Test.** `record/late-signer-misses-the-heirs-choice`.

**By reading.** Choices take places on that list of 256, so very many could push out a retraction that a signer of 0.7.0 needs.
