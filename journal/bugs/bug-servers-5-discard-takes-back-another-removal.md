# servers-5: a discard took back another proposal's approval

**Found by.** The report servers-5.

**Showed as.** Discarding a removal with `--release` also dropped its correction, and the stolen signer admitted again.

**Cause.** A discard names a signature. Ed25519 is deterministic, so two proposals with one statement in common had one signature in common.

**Fix.** The signatures of a proposal with several statements take the proposal's digest as added entropy. The statements keep their bytes, and any release verifies the signatures. The discard of an approval that 0.9.0 gave spares the signatures that it shares.

**Wrong guesses.** Sparing shared signatures is not enough: a removal without `--release` has none of its own beside the same removal with it.

**Cost.** A discard of several statements logs up to twice as many records, since it also names the signatures that 0.9.0 would have given. The first fix left those out if the signer had forgotten them (recheck-1).

**Test.** `TestADiscardSparesAProposalThatSharesAStatement`, `TestADiscardEndsAForgottenApprovalThatTheLastReleaseGave`, `approvals/discard-takes-back-another-removal`.
