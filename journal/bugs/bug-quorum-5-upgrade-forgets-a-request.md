# An upgraded server forgot a repeated revocation

**Found by** the report `quorum`, on real processes.

**How it showed.** A `revoke` was repeated on an upgraded signer while the others ran 0.10.0. After their upgrade, an earlier reinstatement was sealed.

**Cause.** The index of such requests was written only as a block was applied.

**Fix.** A store without the index's mark reads the epoch's blocks once, at its first start. It reads the last 100,000 at most, so that a long log does not hold up an upgrade. A leader that still runs 0.10.0 ignores the requests.

**Test.** `TestAnUpgradedStoreKnowsTheRequestsThatItTookBefore` and `upgrades/upgrade-forgets-a-repeated-revocation`.
