# An approved revocation that was unsealed at the upgrade was never sealed

**Found by** the report `stores`, on real processes.

**Showed as** a revoked machine that talked to a member at the latest head.

**Cause.** The new release cannot submit the old form, and the switch made the denial stale.

**Fix.** Signers vote for its effect after the switch, as for any overtaken denial. Until then it is passed on. [The design](../overtaken-denials.md).

**Tests.** `upgrade-never-seals-an-approved-revocation`.
