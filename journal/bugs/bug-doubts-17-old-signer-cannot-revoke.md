# A signer that was left on 0.9.1 could revoke nobody after step 4

**Found by** the report `doubts`, on real processes.

**Showed as** a `revoke` that exited with 5, and that no node ever enforced.

**Cause.** `--end-old-agents` ends the old form of denials, which is the only form that such a signer knows.

**Fix.** Signers refuse to propose or approve that step while they have heard a signer say that it runs 0.9.1.

**Left.** An old signer that is off throughout is not noticed. Refusing for every silent signer would let one dead signer hold the upgrade up.

**Tests.** `TestSupportForOldAgentsDoesNotEndWhileASignerRunsAnOldRelease`; `left-behind-signers-revocation-reaches-nobody`.
