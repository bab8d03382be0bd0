# 1.7 After a recovery, a retirement let in a machine that its signer had revoked

**Found by** independent testing of restores, by a model.

**How it showed.** The machine had joined in the lost blocks. The retirement's plan did not name it, and it talked again.

**Cause.** A denial was matched to a stand-in only through a credential that the server had once held.

**Fix.** `Target.MayName` matches it by the roster entry's occupant, unless a known credential says otherwise. That serves the plan, the guard, the issuer's own sealing, approved denials,
a denial by mesh address whose machine has rotated, and `list`. Cost: the occupant has 16 bits, so 1 in 65,536 machines that took the slot of a denied one within the lost blocks would be revoked in its place.

An open proposal to revoke such a machine had passed for done at the recovery, and now stays listed.

**Tests.** `TestARetirementAfterARecoveryRevokesAMachineThatJoinedInTheLostBlocks`, `TestAnOpenRevocationOutlastsARecoveryThatLosesItsMachinesCredential`. From outside: `recovery/retirement-after-recovery-lets-revoked-machine-in`.
